// Times and durations are in seconds, and are shown in the browser's time zone.

const numbers = new Intl.NumberFormat("en");
const days = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });

/** @param {number} n */
export const number = (n) => numbers.format(n);

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} at */
export const day = (at) => days.format(at * 1000);

/** @param {number} at @param {boolean} seconds */
export const clock = (at, seconds = true) => new Date(at * 1000).toTimeString().slice(0, seconds ? 8 : 5);

/** Names the day too, unless it is today. @param {number} at @param {boolean} seconds */
export function time(at, seconds = true) {
  const today = new Date(at * 1000).toDateString() === new Date().toDateString();
  return (today ? "" : `${day(at)} `) + clock(at, seconds);
}

/** Gives the two largest units, as in 2h30m. @param {number} seconds */
export function duration(seconds) {
  const s = Math.round(seconds);
  const parts = [Math.floor(s / 86400), Math.floor(s / 3600) % 24, Math.floor(s / 60) % 60, s % 60];
  const first = parts.findIndex(Boolean);
  if (first < 0) return seconds > 0 ? "<1s" : "0s";
  return parts.map((n, i) => (n && i <= first + 1 ? n + "dhms"[i] : "")).join("");
}

/** A queued job's likely start, or any other's start. @param {import("./site.js").Row} job */
export const expected = (job) => job.likely ?? job.start;

/** Marks an estimate with ~ and a promise with T=, as the commands do. @param {import("./site.js").Row} job */
export function start(job) {
  if (!expected(job)) return "–";
  if (job.state === "pending" || job.state === "waiting") return `~${time(expected(job), false)}`;
  return (job.state === "promised" ? "T=" : "") + time(job.start);
}
