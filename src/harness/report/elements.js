// Text enters the page only as text nodes, never as markup.
"use strict";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity));
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

function createLabel(className, text) {
  return createElement("span", { class: className }, text);
}

function createTable(headings, rows) {
  if (rows.length === 0) return createLabel("muted", "None.");
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings),
                       rows.map((cells) => createRow("td", cells)));
}

function formatNumber(value) {
  const digits = value >= 1000 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 4 };
  return value.toLocaleString("en-US", digits);
}

function formatQuantity(value, unit) {
  if (value === null) return "infinite";
  if (unit === "share") return `${formatNumber(100 * value)}%`;
  return formatNumber(value) + (unit === "seconds" ? " s" : "");
}
