# Elections in the tools
