// Renders the policies of "roamfs protect" in status.json.

import { createCell, createElement, createLabelledCell, createRow, createSiteLabel, formatCount, updateContent } from "./elements.js";

// shown has the policies of the previous status, and those that the page has seen of the sites that do not serve.
let shown = [];

function listProtections({ protections = [], sites_with_unknown_protections: unknownSites = [] }) {
  const missing = shown.filter(({ owner, path }) => unknownSites.includes(owner) && !protections.some((other) => other.path === path));
  return [...protections, ...missing.map((protection) => ({
    ...protection, health: { level: "bad", text: `unknown: ${protection.owner} does not serve` }, snapshots_unknown: true, recovery_point: undefined,
  }))];
}

export const listProtectionLevels = (status) => listProtections(status).map((protection) => protection.health.level);

export function renderProtections(status) {
  shown = listProtections(status);
  const unknownRows = (status.sites_with_unknown_protections ?? []).map((site) =>
    createRow(site, createElement("td", { class: "warning", colspan: 7 }, `The state of the protected directories of ${site} is unknown.`)));
  document.getElementById("protection").hidden = shown.length + unknownRows.length === 0;
  updateContent("protections", ...shown.map(createProtectionRow), ...unknownRows);
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function createProtectionRow(protection) {
  return createRow(protection.path, createCell("name", protection.path), createCell("", createSiteLabel(protection.owner)),
    createLabelledCell("Copy at", "", protection.copy_at.join(", ") || "no other site"),
    createLabelledCell("State", protection.health.level, protection.health.text),
    createLabelledCell("Snapshots", "number", protection.snapshots_unknown ? "unknown" : formatCount(protection.snapshots)),
    createLabelledCell("Every", "number", formatDuration(protection.every_s)),
    createLabelledCell("Age of the recovery point", "number", protection.recovery_point ? formatDuration(protection.age_s) : "–"));
}
