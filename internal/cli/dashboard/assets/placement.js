// Renders survey.json and count.json. The URL's fragment is PATH?OFFSET, with each byte of a name
// percent-encoded, because a name may not be UTF-8.

import { createCell, createElement, createLabelledCell, createRow, createSiteLabel, formatBytes, formatCount, setSiteColor, sumValues, updateContent } from "./elements.js";

// shown is the selection with its survey. counts has the latest count of each row, by its path.
let shown;
const counts = new Map();
// A row is grey if its count is older than maxRowAgeMs, or began before outdatedUntil.
const maxRowAgeMs = 15_000;
let outdatedUntil = 0;
let unreachableSites = [];

export const encodeName = (base64) => atob(base64).replace(/[^\w.-]/g, (byte) => "%" + byte.charCodeAt(0).toString(16).padStart(2, "0"));

function decodeName(encoded) {
  const bytes = encoded.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(parseInt(digits, 16)));
  return new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
}

const createLink = (names, text, offset = 0) => createElement("a", { href: `#${names.join("/")}?${offset}` }, text.trim() ? text : JSON.stringify(text));

export function getSelection() {
  const [path, offset] = location.hash.slice(1).split("?");
  return { names: path.split("/").filter(Boolean), offset: Number(offset) || 0 };
}

export function renderBreadcrumbs(root, { names }) {
  updateContent("breadcrumbs", createLink([], root), ...names.flatMap((name, index) => [" / ", createLink(names.slice(0, index + 1), decodeName(name))]));
}

const createWideCell = (className, colspan, text) => createElement("td", { class: className, colspan }, text);
const createNote = (className, ...children) => createElement("p", { class: className }, ...children);

// clearPlacement forgets the previous directory.
export function clearPlacement() {
  counts.clear();
  shown = undefined;
  updateContent("directories", createRow("", createWideCell("muted", 6, "Loading")));
  updateContent("pages");
  updateContent("owner");
}

// setUnreachableSites follows each change of the sites or links that work, which outdates all counts.
export function setUnreachableSites(sites) {
  unreachableSites = sites;
  outdatedUntil = performance.now();
  updateRowAges();
}

export function updateRowAges() {
  if (shown) renderRows();
}

// renderSurveyFailure removes the rows if the directory is refused. Otherwise they stay, and say when they were counted.
export function renderSurveyFailure(message, isRefused) {
  if (isRefused || counts.size === 0) {
    clearPlacement();
    updateContent("directories");
  }
  updateContent("owner", createNote("bad", message));
}

// listRows returns the path of each row: the directory itself, unless it cannot be listed, and its subdirectories.
export const listRows = (page, { names }) =>
  [...(page.refusal ? [] : [names]), ...page.subdirectories.map((name) => [...names, encodeName(name)])];

export function renderPlacement(page, selection) {
  const { names, offset } = selection, end = offset + page.subdirectories.length;
  shown = { page, selection };
  renderRows();
  updateContent("owner",
    page.refusal ? createNote("bad", `${page.refusal}. Only the subdirectories that lead to this site's files are listed.`) : "",
    page.owner ? createNote("muted", "This directory is at ", createSiteLabel(page.owner), page.placement) : "");
  updateContent("pages",
    page.count > page.page_size && end > offset ? `${offset + 1} to ${end} of ${formatCount(page.count)}` : "",
    offset > 0 ? createLink(names, "Previous", Math.max(0, Math.min(offset, page.count) - page.page_size)) : "",
    end < page.count ? createLink(names, "Next", end) : "");
}

// completeCount replaces a partial count of files by the totals that the nodes keep, if all sites have answered. They keep none of the stored bytes.
function completeCount(tree) {
  const { usage } = tree;
  if (!tree.partial || !usage?.complete) return tree;
  const fragmentsBySite = { ...usage.directories_by_site };
  for (const [site, count] of Object.entries(usage.files_by_site)) fragmentsBySite[site] = (fragmentsBySite[site] ?? 0) + count;
  return { ...tree, partial: false, isDataPartial: true, fragments_by_site: fragmentsBySite };
}

export function renderCount(names, tree, requestTime) {
  counts.set(names.join("/"), { ...completeCount(tree), requestTime, answerTime: performance.now(), time: new Date().toLocaleTimeString() });
  renderRows();
}

function renderRows() {
  updateContent("directories", ...listRows(shown.page, shown.selection).map((names) => {
    const key = names.join("/"), tree = counts.get(key);
    const name = names.length === shown.selection.names.length ? createElement("strong", {}, "All of this directory") : createLink(names, decodeName(names.at(-1)));
    if (!tree) return createRow(key, createCell("name", name), createWideCell("muted", 5, "Counting"));
    const isPartial = tree.partial ?? true, fragments = tree.fragments_by_site ?? {}, { usage } = tree;
    const row = createRow(key, createCell("name", name, ...createMoveNotes(names, tree), ...createSealNotes(tree), ...createQuotaNotes(tree.usage), ...createCountNotes(tree)),
      createShareCell("Files and directories", fragments, isPartial, formatCount),
      createCell("number", formatBound(isPartial) + formatCount(sumValues(Object.values(fragments)))),
      createShareCell("Stored data, with copies", tree.bytes_by_site ?? {}, isPartial || tree.isDataPartial, formatBytes, true),
      createLabelledCell("Size", "number", usage ? formatBound(!usage.complete) + formatBytes(usage.bytes) : "unknown"),
      createLabelledCell("Counted at", "number muted", tree.time));
    if (tree.requestTime < outdatedUntil || performance.now() - tree.answerTime > maxRowAgeMs) row.className = "stale";
    return row;
  }));
}

// createMoveNotes links to the deepest directory that has all of each move.
function createMoveNotes(names, tree) {
  return (tree.moves ?? []).map((move) => {
    const below = move.directory.map(encodeName);
    const amounts = [move.moving ? `${formatCount(move.moving)} moving` : "", move.moved ? `${formatCount(move.moved)} moved in the last minute` : ""];
    return createNote("move", ...(below.length ? [createLink([...names, ...below], below.map(decodeName).join("/")), ": "] : []),
      `${move.from} → ${move.to}, ${amounts.filter(Boolean).join(", ")}`);
  });
}

const formatBound = (isLowerBound) => isLowerBound ? "≥ " : "";

function createQuotaNotes(usage) {
  const describeLimit = (used, limit, format, unit) =>
    limit ? [createNote(used >= limit ? "bad" : "muted", `quota: ${formatBound(!usage.complete)}${format(used)} of ${format(limit)}${unit}`)] : [];
  return [...describeLimit(usage?.bytes, usage?.quota?.bytes, formatBytes, ""),
    ...describeLimit(usage?.files + usage?.directories, usage?.quota?.files, formatCount, " files and directories")];
}

function createCountNotes(tree) {
  const refusals = tree.refusals ?? [], otherCount = tree.refusal_count - refusals.length;
  const failures = [...refusals, ...(otherCount > 0 ? [`and at least ${formatCount(otherCount)} more`] : []), ...(tree.error ? [tree.error] : [])];
  return [
    ...(tree.held_at ? [createNote("muted", `held at ${tree.held_at}`)] : []),
    ...failures.map((text) => createNote("bad", text)),
    ...(tree.partial && failures.length === 0 ? [createNote("warning", "partly counted: too large, unreadable or being written")] : []),
  ];
}

// createSealNotes describes the sealed tree that has the directory, or else counts those below it.
function createSealNotes(tree) {
  if (!tree.sealed_trees) return [];
  const describeCopies = (className, label, countsBySite) => Object.entries(countsBySite).map(([site, count]) => {
    const text = tree.sealed ? `${label} at ${site}` : `${formatCount(count)} with a ${label} at ${site}`;
    return unreachableSites.includes(site) ? createNote("bad", `${text}, which is not serving`) : createNote(className, text);
  });
  const summary = tree.sealed ? "sealed" : `${formatCount(tree.sealed_trees)} sealed ${tree.sealed_trees === 1 ? "tree" : "trees"}`;
  return [createNote("muted", summary),
    ...(tree.from_local_copy ? [createNote("warning", "counted from this site's copy without the owner, so other copies may not be listed")] : []),
    ...describeCopies("good", "copy", tree.copies_by_site), ...describeCopies("warning", "pending copy", tree.pending_copies_by_site)];
}

function formatShare(fraction) {
  if (fraction === 1) return "";
  return fraction < 0.01 ? " <1%" : fraction > 0.99 ? " >99%" : ` ${Math.round(100 * fraction)}%`;
}

// createShareCell gives a partial count only lower bounds, because what it left out may be anywhere.
function createShareCell(label, valuesBySite, isPartial, formatValue, showsTotal = false) {
  const shares = Object.entries(valuesBySite).filter(([, value]) => value > 0).sort((first, second) => second[1] - first[1]);
  const total = sumValues(Object.values(valuesBySite));
  const segments = shares.map(([site, value]) => {
    const segment = setSiteColor(createElement("span", { title: `${site}: ${formatValue(value)}` }), site);
    segment.style.flexGrow = value;
    return segment;
  });
  const labels = shares.flatMap(([site, value]) => [createSiteLabel(site, isPartial ? ` ≥ ${formatValue(value)}` : formatShare(value / total)), " "]);
  return createLabelledCell(label, "shares", isPartial ? "" : createElement("div", { class: "bar" }, ...segments), ...labels,
    showsTotal && !isPartial ? createElement("span", { class: "muted number" }, formatValue(total)) : "");
}
