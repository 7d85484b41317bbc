package flood

// Method is the version of all that turns raw files into inputs, and outputs into
// figures. An export names its method, and every later release must rebuild it with
// the same bytes. So a released method is frozen before it changes, in package proof/frozen.
const Method = 6
