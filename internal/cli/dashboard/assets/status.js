// Renders status.json: the summary, the sites, the map and the traffic.

import { createCell, createElement, createLabelledCell, createRow, createSiteLabel, formatBytes, formatCount, formatRate, setSiteColor, sumValues, updateContent } from "./elements.js";
import { listProtectionLevels, renderProtections } from "./protection.js";

const busyBytesPerSecond = 125_000;
const maxLabelledLinkCount = 15;
let previous = { links: [], sites: [], time: NaN };

export function renderStatus(status) {
  const links = listLinks(status);
  previous = { links: status.links, sites: status.sites, time: performance.now() };
  updateContent("cluster", status.cluster);
  updateContent("sites", ...status.sites.map(createSiteRow));
  updateContent("links", ...links.map(createLinkRow));
  renderSummary(status, links);
  renderMap(status.sites, links);
  renderProtections(status);
}

export const isServing = (site) => site.reachable && !site.suspension && site.leaderless_shards.length === 0;
const findDirection = (links, from, to) => links.find((link) => link.from === from && link.to === to);

// A site's counters are sums over the nodes that have answered.
const listAnsweringNodes = (sites, name) => sites.find((site) => site.name === name)?.nodes.filter((node) => node.state !== "down").map((node) => node.id).join();
const hasAllCounters = (site) => site.reachable && site.nodes.every((node) => node.state !== "down");

// getRate returns NaN without two samples of the same nodes, and after a node's restart has reset its counter.
function getRate(sites, direction, counter) {
  if (listAnsweringNodes(sites, direction?.from) !== listAnsweringNodes(previous.sites, direction?.from)) return NaN;
  const increase = direction?.[counter] - findDirection(previous.links, direction?.from, direction?.to)?.[counter];
  return increase >= 0 ? (1000 * increase) / (performance.now() - previous.time) : NaN;
}

// listLinks merges the two directions of each link. An unreachable site reports none.
function listLinks(status) {
  return status.sites.flatMap((first, index) => status.sites.slice(index + 1).map((second) => {
    const both = [findDirection(status.links, first.name, second.name), findDirection(status.links, second.name, first.name)];
    const known = both.filter(Boolean);
    const down = known.find((direction) => !direction.up);
    let state = { text: "up", className: "good" };
    if (known.length === 0) state = { text: "unknown", className: "muted" };
    if (down) state = down.relay ? { text: `down, relayed by ${down.relay}`, className: "warning" } : { text: "down", className: "bad" };
    return {
      from: first.name, to: second.name, state, isUp: state.text === "up",
      roundTrip: state.text === "up" ? `${known[0].rtt_ms.toFixed(0)} ms` : "–",
      rates: both.map((direction) => getRate(status.sites, direction, "sent_bytes")),
      migrationRate: sumValues(both.map((direction) => getRate(status.sites, direction, "migration_bytes"))),
      totalBytes: sumValues(known.map((direction) => direction.sent_bytes)), isTotalComplete: hasAllCounters(first) && hasAllCounters(second),
    };
  }));
}

function renderSummary(status, links) {
  const createTile = (value, label, className = "") => createElement("li", {}, createElement("strong", { class: className }, value), label);
  const createRatio = (healthyCount, count, label) => createTile(`${healthyCount} of ${count}`, label, healthyCount === count ? "" : "bad");
  const unreachable = status.sites.filter((site) => !site.reachable);
  const nodes = status.sites.flatMap((site) => site.nodes);
  const unknownCount = sumValues(unreachable.map((site) => status.node_counts[site.name]));
  const shardCount = sumValues(status.sites.map((site) => site.under_replicated_shards.length));
  const createVerdict = (levels, label) => createTile(`${levels.filter((level) => level === "good").length} of ${levels.length}`, label, ["bad", "warning"].find((level) => levels.includes(level)));
  const protectionLevels = listProtectionLevels(status), unknownSites = status.sites_with_unknown_protections ?? [];
  const scope = unreachable.length ? " at reachable sites" : "";
  updateContent("summary",
    createRatio(status.sites.filter(isServing).length, status.sites.length, "sites serving"),
    createVerdict(status.sites.map((site) => site.health.level), "sites healthy"),
    createRatio(nodes.filter((node) => node.state === "up").length, nodes.length + unknownCount, unknownCount ? `nodes up, ${unknownCount} unreachable` : "nodes up"),
    createRatio(links.filter((link) => link.isUp).length, links.length, "links up"),
    createTile(formatCount(shardCount), `${shardCount === 1 ? "shard" : "shards"} under-replicated${scope}`, shardCount ? "warning" : ""),
    protectionLevels.length ? createVerdict(protectionLevels, `protected directories on time${unknownSites.length ? `, unknown at ${unknownSites.join(", ")}` : ""}`) : "",
    createTile(formatCount(status.moves_in_flight), `moves in flight${scope}`));
}

function createSiteRow(site) {
  const name = createCell("", createSiteLabel(site.name));
  if (!site.reachable) return createRow(site.name, name, createElement("td", { class: "bad", colspan: 4, title: site.error }, "unreachable"));
  const nodes = site.nodes.map((node) => createElement("span", {
    class: `node ${{ up: "good", down: "bad" }[node.state] ?? "warning"}`,
    title: `${node.id}: ${node.state}, ${node.membership}, ${node.replicas} replicas, ${node.leaders} leaders`,
  }));
  return createRow(site.name, name, createCell("", ...nodes), createCell(site.health.level, site.health.text),
    createLabelledCell("Moving out", "number", formatCount(site.moves_in_flight)), createLabelledCell("Free", "number", formatBytes(site.available_bytes)));
}

function createLinkRow(link) {
  // The gateways judge a link by round trips, so they cannot tell which direction has failed.
  const name = `${link.from} ${link.isUp ? "→" : "↔"} ${link.to}`;
  const numbers = {
    "Round trip": link.roundTrip, Outbound: formatRate(link.rates[0]), Return: formatRate(link.rates[1]),
    "Used by moves": formatRate(link.migrationRate), Total: (link.isTotalComplete ? "" : "≥ ") + formatBytes(link.totalBytes),
  };
  return createRow(name, createCell("name", name), createLabelledCell("State", link.state.className, link.state.text),
    ...Object.entries(numbers).map(([label, text]) => createLabelledCell(label, "number", text)));
}

function renderMap(sites, links) {
  const getPoint = (name) => {
    const angle = Math.PI * (1 + (2 * sites.findIndex((site) => site.name === name) + 0.5) / sites.length);
    return { x: 280 + 205 * Math.cos(angle), y: 170 + 125 * Math.sin(angle) };
  };
  const lines = [], labels = [];
  for (const link of links) {
    const from = getPoint(link.from), to = getPoint(link.to), rate = sumValues(link.rates);
    const isBusy = link.isUp && rate >= busyBytesPerSecond;
    const className = link.isUp ? (isBusy ? "busy" : "") : link.state.className;
    lines.push(createElement("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y, class: className }));
    if (className || links.length <= maxLabelledLinkCount) {
      // Diameters cross at their midpoints, so their labels are off centre.
      const share = Math.hypot(from.x + to.x - 2 * 280, from.y + to.y - 2 * 170) < 1 ? 0.35 : 0.5;
      const position = { x: from.x + share * (to.x - from.x), y: from.y + share * (to.y - from.y), class: className || "idle" };
      labels.push(createElement("text", position, link.isUp ? link.roundTrip + (isBusy ? `, ${formatRate(rate)}` : "") : link.state.text));
    }
  }
  updateContent("map", ...lines, ...labels, ...sites.flatMap((site) => {
    const { x, y } = getPoint(site.name);
    const circle = createElement("circle", { cx: x, cy: y, r: 14, class: isServing(site) ? "" : "bad" });
    return [setSiteColor(circle, site.name), createElement("text", { x, y: y + (y < 170 ? -28 : 30), class: "name" }, site.name)];
  }));
}
