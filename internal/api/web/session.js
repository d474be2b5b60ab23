// Signing in and out, and sharing access.
import { getToken, replaceToken, requestJson, sendRequest } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";

/** @returns {void} */
export function showSignIn() {
  getElement("dashboard").hidden = getElement("health").hidden = true;
  getElement("sign-in").hidden = false;
  if (getToken()) showText("sign-in-error", "Your sign-in has expired. Your list is kept, and sending continues once you sign in again.");
}

/** Stores the token of a link only once the node has accepted it, so that a wrong one ends no session.
 * @param {string} text a sign-in link or a token @returns {Promise<boolean>} whether the page is reloading */
async function signIn(text) {
  const token = (/#token=([\w.-]+?)\.*(?![\w.-])/.exec(text)?.[1] ?? text).replace(/[^!-~]/g, "");
  try {
    await sendRequest("/v1/status", {}, token);
  } catch (error) {
    const { status, message } = /** @type {import("./api.js").ApiError} */ (error);
    const isForeign = text.includes("://") && !text.includes(`${location.origin}/`);
    const reason = isForeign ? "That link has another node's address; open it in the browser's address bar." : "That link or token is wrong or has expired.";
    showText("sign-in-error", status === 401 ? reason : `Error: ${message}.`);
    return false;
  }
  replaceToken(token);
  return true;
}

/** @returns {Promise<boolean>} whether the page is reloading */
export async function signInFromFragment() {
  const link = location.href;
  history.replaceState(null, "", "/");
  return link.includes("#token=") && signIn(link);
}

/** @returns {Promise<void>} */
async function shareAccess() {
  /** @type {{url: string, expires_at: string, loopback: boolean, qr_png: string}} */
  const { url, expires_at: expiresAt, loopback, qr_png: image } = await requestJson("/v1/sign-ins", { method: "POST" });
  Object.assign(getElement("share-code"), { src: `data:image/png;base64,${image}`, hidden: loopback });
  showText("share-link", loopback ? "" : url);
  showText("share-hint", loopback
    ? "This node accepts connections only from its own device. For phones, start it with --web :7421."
    : `Whoever scans this code or opens this link on the same network can submit and read jobs until ${new Date(expiresAt).toLocaleString()}.`);
}

/** @returns {void} */
export function initializeSession() {
  handleSubmit("sign-in", () => signIn(getInput("token").value));
  getElement("sign-out").addEventListener("click", () => replaceToken(""));
  getElement("share").addEventListener("click", () => shareAccess().catch((error) => showText("share-hint", `Error: ${error.message}`)));
  window.addEventListener("hashchange", signInFromFragment);
}
