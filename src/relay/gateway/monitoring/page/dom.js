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

const whole = (number) => Math.round(number).toLocaleString("en");
const percent = (share) => `${Math.round(share * 100)}%`;
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
