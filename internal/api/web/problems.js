// The node's problems, with advice for someone who has only a phone.
import { createContainer, createElement, getElement, showText } from "./dom.js";

/** @typedef {{code: string, severity: string, cause: string, remedy: string}} Problem */

const CUT_OFF = "This node cannot reach enough devices. Keep sending: it queues your files. Switch on the other devices, bring them in range, or sign in at another node.";
const UNUSABLE = "This node cannot take your files. Sign in at another node, and send them there.";
const FEW_DEVICES = "The mesh stops if it loses more devices. Keep all of them charged and switched on.";
/** @type {Record<string, string | undefined>} by Problem.code */
const ADVICE = {
  node_unreachable: "The node does not answer. Check that this phone is on its Wi-Fi, and move closer. Your files wait here, and are sent while this page is open.",
  no_majority: CUT_OFF, no_field_majority: CUT_OFF, not_member: CUT_OFF, restored: CUT_OFF, no_proxy: CUT_OFF,
  abandoned: UNUSABLE, revoked: UNUSABLE, invite_replaced: UNUSABLE, disk_full: UNUSABLE, upgrade_needed: UNUSABLE,
  thin_majority: FEW_DEVICES, no_redundancy: FEW_DEVICES,
  shard_blocked: "Some jobs wait for devices that are missing. Find them under Mesh, and switch them on or bring them in range.",
  load_limited: "The mesh is congested. Send sheets before photos. This node queues what the mesh cannot take yet.",
  outbox_queued: "Files are queued on this node, and not saved yet. Keep the node switched on, and keep your files.",
  outbox_rejected: "A queued file needs a decision. Look for it in your list, or under Day's sum.",
  no_workers: "No device runs jobs now. Files that you send wait, and run once a device that runs jobs is switched on or resumed.",
  paused: "This node is paused, so only other devices run jobs. You can send files as usual.",
  distant_proxy: "This node reaches the mesh through another site, which is slower. You can send files as usual.",
  site_without_members: "Devices of another site work through this node, which is slower for them. You can send files as usual.",
  night_majority: "The mesh needs devices that were off last night. Keep them switched on, or tell whoever runs the mesh.",
  few_members: "The mesh needs more devices that store its jobs. You can send files as usual.",
  catching_up: "This node is catching up. You can send files as usual.",
  merging: "Two parts of the mesh are merging. Keep all devices switched on and in range.",
};

/** @param {Problem} problem @returns {HTMLElement} */
function createNotice({ code, severity, cause, remedy }) {
  const advice = ADVICE[code] ?? `This node has a ${severity === "error" ? "problem" : "warning"}. Show the details to whoever runs it.`;
  const details = createContainer("details", "", [createElement("summary", "Details for the node's operator"), createElement("strong", cause), createElement("span", `Remedy: ${remedy}`)]);
  details.dataset.code = code;
  details.toggleAttribute("open", Boolean(document.querySelector(`#problems [data-code="${code}"][open]`)));
  return createContainer("div", `notice ${severity}`, [createElement("span", advice), details]);
}

/** @param {Problem[]} problems @param {number} [lostCount] of devices @returns {void} */
export function showProblems(problems, lostCount = 0) {
  const severity = problems[0]?.severity ?? (lostCount > 0 ? "warning" : "ok");
  showText("health", { ok: "Healthy", warning: problems.length > 0 ? "Warning" : `Devices lost: ${lostCount}` }[severity] ?? "Problem", `badge ${severity}`);
  const [container, signature] = [getElement("problems"), JSON.stringify(problems)];
  if (container.dataset.signature !== signature) container.replaceChildren(...problems.map(createNotice));
  container.dataset.signature = signature;
}
