// Times and durations are in seconds, and are shown in the browser's time zone.

import { site } from "./site.js";

const numbers = new Intl.NumberFormat("en");
const days = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });
const dates = new Intl.DateTimeFormat("en", { month: "short", day: "numeric", year: "numeric" });

/** @param {number} at */
const dateOf = (at) => new Date(at * 1000);

/** @param {number} n */
export const number = (n) => numbers.format(n);

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Names the year too, unless it is this one. @param {number} at */
export const day = (at) => (dateOf(at).getFullYear() === dateOf(site.now()).getFullYear() ? days : dates).format(at * 1000);

/** @param {number} at @param {boolean} seconds */
export const clock = (at, seconds = true) => dateOf(at).toTimeString().slice(0, seconds ? 8 : 5);

/** Names the day too, unless it is today. @param {number} at @param {boolean} seconds */
export function time(at, seconds = true) {
  const today = dateOf(at).toDateString() === dateOf(site.now()).toDateString();
  return (today ? "" : `${day(at)} `) + clock(at, seconds);
}

/**
 * Returns the round times of day between two times, some seconds apart, with their labels.
 * @param {number} from @param {number} until @param {number} step
 */
export function ticks(from, until, step) {
  // A clock changes by half an hour or more, so the shorter steps go on evenly across that.
  const zone = (/** @type {number} */ at) => dateOf(step < 3600 ? from : at).getTimezoneOffset() * 60;
  const found = [];
  for (let local = Math.ceil((from - zone(from)) / step) * step; local + zone(until) < until; local += step) {
    const at = local + zone(local + zone(local));
    found.push({ at, label: clock(at) === "00:00:00" ? day(at) : clock(at, step < 60) });
  }
  return found;
}

/** Writes a time as in 2h30m, down to so many units from its largest. @param {number} seconds */
export function duration(seconds, units = 4) {
  const s = Math.round(seconds);
  const parts = [Math.floor(s / 86400), Math.floor(s / 3600) % 24, Math.floor(s / 60) % 60, s % 60];
  const first = parts.findIndex(Boolean);
  if (first < 0) return seconds > 0 ? "<1s" : "0s";
  return parts.map((n, i) => (n && i < first + units ? n + "dhms"[i] : "")).join("");
}

/** A queued job's likely start, or any other's start. @param {import("./site.js").Row} job */
export const expected = (job) => job.likely ?? job.start;

/** Marks an estimate with ~ and a promise with T=, as the commands do. @param {import("./site.js").Row} job */
export function start(job) {
  if (!expected(job)) return "–";
  if (job.state === "pending" || job.state === "waiting") return `~${time(expected(job), false)}`;
  return (job.state === "promised" ? "T=" : "") + time(job.start);
}
