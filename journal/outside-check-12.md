# The twelfth outside check: edition 5

It was made by somebody who wrote none of edition 5. It found that [no result could be read while two boxes of four were lost](bugs/result-needed-q-boxes.md).

## The lost ticket holders
