// Polls the server while the page is visible.

import { replaceContent } from "./elements.js";
import { getSelection, renderBreadcrumbs, renderPlacement, renderPlacementMessage } from "./placement.js";
import { renderStatus } from "./status.js";

const statusPauseMs = 1000;
const minSurveyPauseMs = 3000;
// surveyPauseFactor keeps slow surveys from running for more than a fifth of the time.
const surveyPauseFactor = 4;

let root = "";
let surveyController = new AbortController();

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

async function fetchJSON(url, signal) {
  while (document.hidden) await sleep(statusPauseMs);
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function updateStatus() {
  let failure;
  try {
    const status = await fetchJSON("status.json");
    root = status.root;
    renderStatus(status);
  } catch (error) {
    failure = `No answer from "roamfs dashboard": ${error.message}`;
  }
  replaceContent("updated", failure ?? `Updated ${new Date().toLocaleTimeString()}`);
  document.getElementById("updated").classList.toggle("bad", Boolean(failure));
  document.querySelector("main").classList.toggle("stale", Boolean(failure));
  setTimeout(updateStatus, statusPauseMs);
}

async function pollSurvey() {
  surveyController.abort();
  surveyController = new AbortController();
  const { signal } = surveyController, selection = getSelection();
  renderBreadcrumbs(root, selection);
  renderPlacementMessage("muted", "Loading");
  while (!signal.aborted) {
    const startTime = performance.now();
    try {
      renderPlacement(await fetchJSON(`survey.json?offset=${selection.offset}&path=${selection.names.join("/")}`, signal), selection);
    } catch (error) {
      if (!signal.aborted) renderPlacementMessage("bad", error.message);
    }
    await sleep(Math.max(minSurveyPauseMs, surveyPauseFactor * (performance.now() - startTime)));
  }
}

await updateStatus(); // The first status assigns the sites' colours.
addEventListener("hashchange", pollSurvey);
pollSurvey();
