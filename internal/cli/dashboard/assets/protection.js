// Renders the policies of "roamfs protect" in status.json.

import { createCell, createLabelledCell, createRow, createSiteLabel, formatCount, updateContent } from "./elements.js";

export function renderProtections(protections = []) {
  document.getElementById("protection").hidden = protections.length === 0;
  updateContent("protections", ...protections.map(createProtectionRow));
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function describeState(protection) {
  const cause = protection.failure ? `: ${protection.failure}` : "";
  if (protection.late) return ["bad", `late${cause}`];
  return [cause ? "warning" : "good", (protection.recovery_point ? "on time" : "starting") + cause];
}

function createProtectionRow(protection) {
  return createRow(protection.path, createCell("name", protection.path), createCell("", createSiteLabel(protection.owner)),
    createLabelledCell("Copy at", "", protection.copy_at.join(", ") || "no other site"),
    createLabelledCell("State", ...describeState(protection)),
    createLabelledCell("Snapshots", "number", formatCount(protection.snapshots)),
    createLabelledCell("Every", "number", formatDuration(protection.every_s)),
    createLabelledCell("Age of the recovery point", "number", protection.recovery_point ? formatDuration(protection.age_s) : "–"));
}
