// A saved link lacks the folder of today's session, to which alone the browser sends the cookie.

const folder = localStorage.getItem("folder");
if (folder && !location.pathname.startsWith(folder)) {
  document.querySelector("section")?.replaceChildren("Opening the link.");
  location.replace(folder + location.pathname.replace(/^\/session-\w+/, "") + location.search);
}
