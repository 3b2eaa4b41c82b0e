// Each address is a page of its own: a function that fills the main element and keeps it fresh.

import { networkPage } from "./network.js";
import { operatorPage, operatorsPage } from "./operators.js";
import { pollPage } from "./poll.js";
import { pollsPage } from "./polls.js";
import { sharePage } from "./share.js";

const [section, name] = location.pathname.split("/").slice(1);
const pages = { "": pollsPage, polls: pollPage, results: sharePage, operators: name ? operatorPage : operatorsPage, network: networkPage };

document.querySelector(`nav a[href="/${["polls", "results"].includes(section) ? "" : section}"]`).ariaCurrent = "page";
pages[section](document.querySelector("main"), name);
