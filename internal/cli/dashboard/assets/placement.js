// Renders survey.json and count.json. The URL's fragment is PATH?OFFSET, with each byte of a name
// percent-encoded, because a name may not be UTF-8.

import { createCell, createElement, createRow, createSiteLabel, formatBytes, formatCount, replaceContent, setSiteColor, sumValues } from "./elements.js";

// rows has the displayed row of each subdirectory, by encoded name.
let rows = new Map();

export const encodeName = (base64) => atob(base64).replace(/[^\w.-]/g, (byte) => "%" + byte.charCodeAt(0).toString(16).padStart(2, "0"));

function decodeName(encoded) {
  const bytes = encoded.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(parseInt(digits, 16)));
  return new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
}

const createLink = (names, text, offset = 0) => createElement("a", { href: `#${names.join("/")}?${offset}` }, text);

export function getSelection() {
  const [path, offset] = location.hash.slice(1).split("?");
  return { names: path.split("/").filter(Boolean), offset: Number(offset) || 0 };
}

export function renderBreadcrumbs(root, { names }) {
  replaceContent("breadcrumbs", createLink([], root), ...names.flatMap((name, index) => [" / ", createLink(names.slice(0, index + 1), decodeName(name))]));
}

const createWideCell = (className, colspan, text) => createElement("td", { class: className, colspan }, text);
const createNameCell = (names) => createCell("", createLink(names, decodeName(names.at(-1))));

export function renderPlacementMessage(className, text) {
  rows.clear();
  replaceContent("directories", createRow(createWideCell(className, 6, text)));
  replaceContent("pages");
}

// renderPlacement keeps the rows that have been counted before.
export function renderPlacement(page, { names, offset }) {
  if (page.count === 0) return renderPlacementMessage("muted", "No subdirectories");
  const end = offset + page.subdirectories.length;
  rows = new Map(page.subdirectories.map(encodeName).map((name) =>
    [name, rows.get(name) ?? createRow(createNameCell([...names, name]), createWideCell("muted", 5, "Counting"))]));
  replaceContent("directories", ...rows.values());
  replaceContent("pages",
    page.count > page.page_size ? `${offset + 1} to ${end} of ${formatCount(page.count)}` : "",
    offset > 0 ? createLink(names, "Previous", Math.max(0, offset - page.page_size)) : "",
    end < page.count ? createLink(names, "Next", end) : "");
}

// createSealNotes describes the sealed tree that has the directory, or else counts those below it.
function createSealNotes(tree) {
  if (!tree.sealed_trees) return [];
  const describeCopies = (className, label, countsBySite) => Object.entries(countsBySite).map(([site, count]) =>
    createElement("p", { class: className }, tree.sealed ? `${label} at ${site}` : `${formatCount(count)} with a ${label} at ${site}`));
  const summary = tree.sealed ? "sealed" : `${formatCount(tree.sealed_trees)} sealed ${tree.sealed_trees === 1 ? "tree" : "trees"}`;
  return [createElement("p", { class: "muted" }, summary),
    ...describeCopies("good", "copy", tree.copies_by_site), ...describeCopies("warning", "pending copy", tree.pending_copies_by_site)];
}

export function renderCount(names, tree) {
  const notes = createSealNotes(tree);
  if (tree.held_at) notes.push(createElement("p", { class: "muted" }, `held at ${tree.held_at}`));
  if (tree.error) notes.push(createElement("p", { class: "bad" }, tree.error));
  else if (tree.partial) notes.push(createElement("p", { class: "warning" }, "partly counted: too large, unreadable or being written"));
  const nameCell = createNameCell(names);
  nameCell.append(...notes);
  const isPartial = tree.partial ?? true;
  rows.get(names.at(-1))?.replaceChildren(nameCell,
    ...createShareCells(tree.fragments_by_site ?? {}, isPartial, formatCount), ...createShareCells(tree.bytes_by_site ?? {}, isPartial, formatBytes),
    createCell("number muted", new Date().toLocaleTimeString()));
}

function formatShare(fraction) {
  if (fraction === 1) return "";
  return fraction < 0.01 ? " <1%" : fraction > 0.99 ? " >99%" : ` ${Math.round(100 * fraction)}%`;
}

// createShareCells gives a partial count only lower bounds, because what it left out may be anywhere.
function createShareCells(valuesBySite, isPartial, formatValue) {
  const shares = Object.entries(valuesBySite).filter(([, value]) => value > 0).sort((first, second) => second[1] - first[1]);
  const total = sumValues(Object.values(valuesBySite));
  const segments = shares.map(([site, value]) => {
    const segment = setSiteColor(createElement("span", { title: `${site}: ${formatValue(value)}` }), site);
    segment.style.flexGrow = value;
    return segment;
  });
  const labels = shares.flatMap(([site, value]) => [createSiteLabel(site, isPartial ? ` ≥ ${formatValue(value)}` : formatShare(value / total)), " "]);
  return [
    createCell("", isPartial ? "" : createElement("div", { class: "bar" }, ...segments), ...labels),
    createCell("number", (isPartial ? "≥ " : "") + formatValue(total)),
  ];
}
