// The schedulers' health, and the alerts that say what on the page is old.

import { byId, el, fill } from "./dom.js";
import * as format from "./format.js";
import { isWorkflow, site } from "./site.js";

/** @typedef {import("./site.js").Scheduler} Scheduler */

/** @param {import("./site.js").Health} health */
function clockOf({ offset, round_trip }) {
  const [unit, scale] = Math.abs(offset) < 1 && round_trip < 1 ? ["ms", 1000] : ["s", 1];
  const amount = Math.round(offset * scale);
  return `${amount < 0 ? "−" : "+"}${format.number(Math.abs(amount))} ± ${Math.ceil((round_trip / 2) * scale)} ${unit}`;
}

/** @param {Scheduler} scheduler */
function warningsOf({ told }) {
  const unconfined = (told.health.unconfined ?? []).map((line) => `No script runs on ${line}`);
  return [...(told.health.warnings ?? []), ...unconfined, ...(told.upkeep.unfit ?? [])];
}

/** @param {string} className @param {string} text @param {number} colSpan */
const wide = (className, text, colSpan) => Object.assign(el("td", className, text), { colSpan });

/** @param {Scheduler} scheduler */
function rowsOf(scheduler) {
  const { name, health, heard } = scheduler.told;
  if (!scheduler.heard) {
    const since = scheduler.heardAt ? `, last heard at ${format.time(scheduler.heardAt + site.offset)}` : "";
    const failed = heard.error && !site.lost;
    return [el("tr", "", el("th", `dot ${failed ? "down" : "stale"}`, name), wide(failed ? "bad" : "", (failed ? scheduler.trouble : "unknown") + since, 3))];
  }
  const warnings = warningsOf(scheduler);
  const cells = [`replica ${health.leader}`, `${health.term}`, clockOf(health)];
  return [
    el("tr", "", el("th", `dot ${warnings.length ? "ailing" : "well"}`, name), ...cells.map((text) => el("td", "", text))),
    ...warnings.map((text) => el("tr", "note", wide("warn", text, 4))),
    ...(scheduler.told.upkeep.reserved ?? []).map(({ name, where, account, slots: [{ from, until }] }) =>
      el("tr", "note", wide("", `Reservation ${name} keeps ${where} for ${account}, ${format.time(from)} to ${format.time(until)}`, 4))),
  ];
}

function partnerRows() {
  const [parent] = site.schedulers;
  return (parent?.told.upkeep.partners ?? []).map(({ name, trouble }) => {
    const [mark, state] = !parent.current ? ["stale", "unknown"] : trouble ? ["down", trouble] : ["well", "connected"];
    return el("tr", "", el("th", `dot ${mark}`, name), wide(mark === "down" ? "bad" : "", `partner, ${state}`, 3));
  });
}

function alerts() {
  if (site.lost) return ["This page is not live: tutti web does not answer. If it has stopped, run it again and open its new address."];
  if (site.barred) return [`This page is not live: ${site.barred}. Then run tutti web again.`];
  const [parent] = site.schedulers;
  return site.schedulers.filter((each) => each.fault).map((each) => each === parent ? `Workflows are not current: ${each.fault}.`
    : `Jobs on ${each.told.name} are not current: ${each.fault}.${parent.fault ? "" : " The state of workflows that use it may be unknown."}`);
}

function totals() {
  if (!site.schedulers.length || !site.schedulers.every((each) => each.heard)) return [];
  /** @param {(each: Scheduler) => number | undefined} of */
  const sum = (of) => site.schedulers.reduce((total, each) => total + (of(each) ?? 0), 0);
  const [parent] = site.schedulers;
  const workflows = parent.jobs.filter(isWorkflow);
  /** @param {string} state */
  const inState = (state) => format.number(workflows.filter((job) => job.state === state).length);
  return [
    [format.number(sum((each) => each.total("busy"))), `of ${format.count(sum((each) => each.total("nodes")), "node")} busy`],
    ...(parent.current ? [[inState("running"), inState("running") === "1" ? "workflow running" : "workflows running"], [inState("promised"), "promised"], [inState("waiting"), "waiting"]] : []),
    ...(parent.current && inState("unknown") !== "0" ? [[inState("unknown"), "unknown"]] : []),
  ].map(([figure, words]) => el("span", "", el("b", "", figure), ` ${words}`));
}

export function renderHealth() {
  fill(byId("schedulers"), ...site.schedulers.flatMap(rowsOf), ...partnerRows());
  fill(byId("alerts"), ...alerts().map((text) => el("p", "", text)));
  fill(byId("totals"), ...totals());
  const current = site.schedulers.filter((each) => each.current).length;
  const [mark, words] = site.lost ? ["down", "Not live"]
    : current && current === site.schedulers.length ? ["well", "Live"]
    : site.schedulers.some((each) => each.fault) ? ["down", current ? "Partly live" : "Not live"] : ["stale", "Updating"];
  const warnings = site.schedulers.flatMap((each) => (each.heard ? warningsOf(each) : [])).length;
  const toWarnings = Object.assign(el("button", "warn", warnings ? format.count(warnings, "warning") : ""), { onclick: () => byId("health").scrollIntoView() });
  fill(byId("pulse"), toWarnings, el("span", "", site.user), el("span", `dot ${mark}`, words));
  document.title = mark === "down" ? `Tutti (${words.toLowerCase()})` : "Tutti";
}
