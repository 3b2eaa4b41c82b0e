// One look at the voting page by a voter, who then presses what comes next. It returns what they see, once that is an answer.
(orders) => {
  const find = (selector) => document.querySelector(selector);
  const screen = find("main")?.dataset.screen;
  if (screen === "questions") {
    const [pick, scale, number] = orders.answers;
    const radios = Map.groupBy(document.querySelectorAll("input[type=radio]"), (input) => input.name);
    [...radios.values()].forEach((group, i) => group[[...pick, ...scale][i]].click());
    Object.assign(find("input[type=text]"), { value: number[0] }).dispatchEvent(new Event("input", { bubbles: true }));
    find("#encrypt").click();
  }
  if (screen === "review" && Date.now() >= orders.at && !globalThis.hasCast && find("#cast").ariaDisabled === "false") {
    globalThis.hasCast = true;
    find("#cast").click();
  }
  const saved = Object.keys(localStorage).find((key) => key.endsWith(orders.voter));
  return {
    Screen: screen ?? "",
    Heading: find("h1")?.textContent ?? "",
    Details: find("details code")?.textContent ?? "",
    MayRetry: screen === "refused" && Boolean(find("main button.primary")),
    Receipt: (saved && JSON.parse(localStorage.getItem(saved)).receipt) || "",
  };
}
