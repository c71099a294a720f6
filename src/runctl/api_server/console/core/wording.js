// Adapts the messages of the API, which are written for the command line, to the console.

/** Return `message` with the labels of `fields` for their names, and without internal names or advice about options. */
export function rewordError(message, fields = []) {
  const mentionsOption = (clause) => /(^|[ (])--[a-z]/.test(clause.replace(/`[^`]*`/g, ""));
  const replaceName = (match, name) => fields.find((field) => field.name === name)?.label ?? match;
  return message
    .replace(/(?<=controller answered) [A-Z]\w+/, "")
    .split("; ")
    .filter((clause, index) => index === 0 || !mentionsOption(clause))
    .map((clause) => clause.replace(/^(\w+)(?:\.[0-9]+)?(?=: )/, replaceName))
    .join("; ");
}
