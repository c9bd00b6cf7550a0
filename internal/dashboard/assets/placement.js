// Renders survey.json. The URL's fragment is PATH?OFFSET, with each byte of a name percent-encoded,
// because a name may not be UTF-8.

import { createCell, createElement, createRow, createSiteLabel, formatBytes, formatCount, replaceContent, setSiteColor, sumValues } from "./elements.js";

const encodeName = (base64) => atob(base64).replace(/[^\w.-]/g, (byte) => "%" + byte.charCodeAt(0).toString(16).padStart(2, "0"));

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

export function renderPlacementMessage(className, text) {
  replaceContent("directories", createRow(createElement("td", { class: className, colspan: 5 }, text)));
  replaceContent("pages");
}

export function renderPlacement(page, { names, offset }) {
  if (page.count === 0) return renderPlacementMessage("muted", "No subdirectories");
  const end = offset + page.subdirectories.length;
  replaceContent("directories", ...page.subdirectories.map((tree) => createTreeRow(tree, names)));
  replaceContent("pages",
    page.subdirectories.some((tree) => tree.partial) ? "≥ marks a sample of a directory that is large or not fully readable. " : "",
    page.count > page.page_size ? `${offset + 1} to ${end} of ${formatCount(page.count)}` : "",
    offset > 0 ? createLink(names, "Previous", Math.max(0, offset - page.page_size)) : "",
    end < page.count ? createLink(names, "Next", end) : "");
}

function createTreeRow(tree, parentNames) {
  const name = encodeName(tree.name), prefix = tree.partial ? "≥ " : "";
  const shares = Object.entries(tree.fragments_by_site).sort((first, second) => second[1] - first[1]);
  const count = sumValues(Object.values(tree.fragments_by_site));
  const segments = shares.map(([site, share]) => {
    const segment = setSiteColor(createElement("span", { title: `${site}: ${formatCount(share)}` }), site);
    segment.style.flexGrow = share;
    return segment;
  });
  const owners = shares.map(([site, share]) => createSiteLabel(site, shares.length > 1 ? ` ${Math.round((100 * share) / count)}%` : ""));
  if (tree.held_at) owners.push(createElement("span", { class: "muted" }, `held at ${tree.held_at}`));
  if (tree.error) owners.push(createElement("span", { class: "bad" }, tree.error));
  return createRow(
    createCell("", createLink([...parentNames, name], decodeName(name))),
    createCell("", createElement("div", { class: "bar" }, ...segments)),
    createCell("", ...owners.flatMap((owner) => [owner, " "])),
    createCell("number", prefix + formatCount(count)),
    createCell("number", prefix + formatBytes(sumValues(Object.values(tree.bytes_by_site)))));
}
