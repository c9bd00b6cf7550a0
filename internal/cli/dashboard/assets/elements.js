// Builds DOM elements and formats values. Strings become text nodes, never markup.

const siteColors = ["#3b7dd8", "#e08a1e", "#2a9d8f", "#9b62c9", "#d45d8c", "#7f9c2e", "#8a6f55", "#5aa9c9"];
const svgTags = new Set(["line", "circle", "text"]);
const siteIndexes = new Map();

export function createElement(tag, attributes, ...children) {
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// updateNode gives current the attributes and the content of expected.
function updateNode(current, expected) {
  if (current.isEqualNode(expected)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = expected.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!expected.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of expected.attributes) {
    if (name === "style") current.style.cssText = value; // The content security policy forbids setting the attribute.
    else current.setAttribute(name, value);
  }
  updateChildren(current, [...expected.childNodes]);
}

// updateChildren keeps each node that has a counterpart, and with it the focus, the selection and a click in progress.
function updateChildren(parent, expectedNodes) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const nodes = expectedNodes.map((expected) => {
    const current = unused.get(getKey(expected))?.shift();
    if (current) updateNode(current, expected);
    return current ?? expected;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

export const createCell = (className, ...children) => createElement("td", { class: className }, ...children);
// A narrow page has no table heads, and shows label in the cell.
export const createLabelledCell = (label, className, ...children) => createElement("td", { class: className, "data-label": label }, ...children);
export const createRow = (key, ...cells) => createElement("tr", { "data-key": key }, ...cells);

export function setSiteColor(element, site) {
  if (!siteIndexes.has(site)) siteIndexes.set(site, siteIndexes.size);
  element.style.setProperty("--site", siteColors[siteIndexes.get(site) % siteColors.length]);
  return element;
}

export const createSiteLabel = (site, suffix = "") => setSiteColor(createElement("span", { class: "site" }, site + suffix), site);

function formatScaled(value, base, units) {
  const exponent = Math.min(Math.floor(Math.log(Math.max(value, 1)) / Math.log(base)), units.length - 1);
  const scaled = value / base ** exponent;
  return `${scaled.toFixed(exponent > 0 && scaled < 10 ? 1 : 0)} ${units[exponent]}`;
}

export const formatBytes = (count) => formatScaled(count, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
export const formatRate = (byteRate) => Number.isNaN(byteRate) ? "–" : formatScaled(8 * byteRate, 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);
export const formatCount = (count) => count.toLocaleString("en");
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
