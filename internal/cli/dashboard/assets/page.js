// Polls the server while the page is visible.

import { updateContent } from "./elements.js";
import { clearPlacement, getSelection, listRows, renderBreadcrumbs, renderCount, renderPlacement, renderSurveyFailure } from "./placement.js";
import { renderStatus } from "./status.js";

const statusPauseMs = 1000;
// maxStatusAgeMs leaves time for a status query that waits for an unreachable site.
const maxStatusAgeMs = 8000;
const statusTimeoutMs = 20_000;
const surveyTimeoutMs = 120_000;
const minSurveyPauseMs = 3000;
// surveyPauseFactor keeps slow surveys from running for more than a fifth of the time.
const surveyPauseFactor = 4;
const countConcurrency = 4;

let root = "";
let staleTimer;
let surveyController = new AbortController();

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

async function fetchJSON(url, timeoutMs, ...signals) {
  while (document.hidden) await sleep(statusPauseMs);
  const response = await fetch(url, { signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), ...signals]) });
  if (!response.ok) throw new Error(await response.text());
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

async function updateStatus() {
  try {
    const status = await fetchJSON("status.json", statusTimeoutMs);
    root = status.root;
    renderStatus(status);
    renderUpdate(`Updated ${startStaleTimer()}`, false);
  } catch (error) {
    if (!document.querySelector("main.stale")) renderUpdate(`No answer from "roamfs dashboard": ${error.message}`, true);
  }
  setTimeout(updateStatus, statusPauseMs);
}

async function updatePlacement(selection, signal) {
  const page = await fetchJSON(`survey.json?offset=${selection.offset}&path=${selection.names.join("/")}`, surveyTimeoutMs, signal);
  renderPlacement(page, selection);
  const uncounted = listRows(page, selection).values();
  await Promise.all(Array.from({ length: countConcurrency }, async () => {
    for (const names of uncounted) {
      const count = await fetchJSON(`count.json?path=${names.join("/")}`, surveyTimeoutMs, signal).catch((error) => ({ error: error.message }));
      signal.throwIfAborted();
      renderCount(names, count);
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
    const startTime = performance.now();
    try {
      await updatePlacement(selection, signal);
    } catch (error) {
      if (!signal.aborted) renderSurveyFailure(error.message);
    }
    await sleep(Math.max(minSurveyPauseMs, surveyPauseFactor * (performance.now() - startTime)));
  }
}

startStaleTimer();
await updateStatus(); // The first status assigns the sites' colours.
addEventListener("hashchange", pollSurvey);
pollSurvey();
