// Building elements. Text always goes in as text, since models' output and nodes' names are not ours.

const byId = (id) => document.getElementById(id);

function filled(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const html = (tag, attributes, ...children) => filled(document.createElement(tag), attributes, children);

const svg = (tag, attributes, ...children) =>
  filled(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Each choice is [value, label]. The menu is left alone unless they have changed, since it may be open.
function setChoices(menu, choices) {
  if (String(choices) === String([...menu.options].map((option) => [option.value, option.text]))) return;
  const chosen = Math.max(0, menu.selectedIndex);
  menu.replaceChildren(...choices.map(([value, label]) => html("option", { value }, label)));
  menu.selectedIndex = Math.min(chosen, choices.length - 1);
}

const compact = (number) => number.toLocaleString("en", { notation: "compact" });
const whole = (number) => Math.round(number).toLocaleString("en");
const percent = (share) => `${Math.round(share * 100)}%`;
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
