// Polls the server while the page is visible.

import { updateContent } from "./elements.js";
import { clearPlacement, getSelection, listRows, renderBreadcrumbs, renderCount, renderPlacement, renderSurveyFailure, setUnreachableSites, updateRowAges } from "./placement.js";
import { isServing, renderStatus } from "./status.js";

const statusPauseMs = 1000;
// maxStatusAgeMs leaves time for a status query that waits for an unreachable site.
const maxStatusAgeMs = 8000;
const statusTimeoutMs = 20_000;
const surveyTimeoutMs = 120_000;
const minSurveyPauseMs = 3000;
const maxSurveyPauseMs = 10_000;
// surveyPauseFactor keeps surveys from running for more than a fifth of the time, up to maxSurveyPauseMs.
const surveyPauseFactor = 4;
const countConcurrency = 4;

let root = "";
let staleTimer;
// reachability describes the sites and links that work. A change of it starts the next survey.
let reachability;
let isSurveyDue = false;
let surveyController = new AbortController();

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

// RefusedError is an answer of the server, as opposed to its silence.
class RefusedError extends Error {}

async function fetchJSON(url, timeoutMs, ...signals) {
  while (document.hidden) await sleep(statusPauseMs);
  const response = await fetch(url, { signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), ...signals]) });
  if (!response.ok) throw new RefusedError(await response.text());
  return response.json();
}

function renderUpdate(text, isStale) {
  updateContent("updated", text);
  document.getElementById("updated").classList.toggle("bad", isStale);
  document.querySelector("main").classList.toggle("stale", isStale);
}

// startStaleTimer marks the page as outdated unless another status arrives in time.
function startStaleTimer() {
  const time = new Date().toLocaleTimeString();
  clearTimeout(staleTimer);
  staleTimer = setTimeout(() => renderUpdate(`No answer from "roamfs dashboard" since ${time}`, true), maxStatusAgeMs);
  return time;
}

function followReachability(status) {
  const current = JSON.stringify([status.sites.map(isServing), status.links.map((link) => link.up)]);
  if (current === reachability) return;
  reachability = current;
  isSurveyDue = true;
  setUnreachableSites(status.sites.filter((site) => !isServing(site)).map((site) => site.name));
}

async function updateStatus() {
  try {
    const status = await fetchJSON("status.json", statusTimeoutMs);
    root = status.root;
    renderStatus(status);
    followReachability(status);
    renderUpdate(`Updated ${startStaleTimer()}`, false);
  } catch (error) {
    if (error instanceof RefusedError) {
      startStaleTimer();
      renderUpdate(error.message, true);
    } else if (!document.querySelector("main.stale")) renderUpdate(`No answer from "roamfs dashboard": ${error.message}`, true);
  }
  setTimeout(updateStatus, statusPauseMs);
}

async function updatePlacement(selection, signal) {
  const page = await fetchJSON(`survey.json?offset=${selection.offset}&path=${selection.names.join("/")}`, surveyTimeoutMs, signal);
  renderPlacement(page, selection);
  const uncounted = listRows(page, selection).values();
  await Promise.all(Array.from({ length: countConcurrency }, async () => {
    for (const names of uncounted) {
      const requestTime = performance.now();
      const count = await fetchJSON(`count.json?path=${names.join("/")}`, surveyTimeoutMs, signal).catch((error) => ({ error: error.message }));
      signal.throwIfAborted();
      renderCount(names, count, requestTime);
    }
  }));
}

async function pollSurvey() {
  surveyController.abort();
  surveyController = new AbortController();
  const { signal } = surveyController, selection = getSelection();
  renderBreadcrumbs(root, selection);
  clearPlacement();
  while (!signal.aborted) {
    while (document.hidden) await sleep(statusPauseMs);
    const startTime = performance.now();
    isSurveyDue = false;
    try {
      await updatePlacement(selection, signal);
    } catch (error) {
      if (!signal.aborted) renderSurveyFailure(error.message, error instanceof RefusedError);
    }
    const endTime = performance.now();
    const nextTime = endTime + Math.min(Math.max(minSurveyPauseMs, surveyPauseFactor * (endTime - startTime)), maxSurveyPauseMs);
    while (performance.now() < nextTime && !isSurveyDue) await sleep(Math.min(statusPauseMs, nextTime - performance.now()));
  }
}

startStaleTimer();
await updateStatus(); // The first status assigns the sites' colours.
addEventListener("hashchange", () => {
  document.getElementById("breadcrumbs").scrollIntoView({ block: "nearest" }); // "Next" is below the rows that it replaces.
  pollSurvey();
});
pollSurvey();
setInterval(updateRowAges, statusPauseMs);
