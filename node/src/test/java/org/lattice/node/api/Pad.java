package org.lattice.node.api;

import org.lattice.node.api.Program.Answer;

/** A conversation of two, and its first message. */
record Pad(String path, String message) {
  static Pad start(Program owner, Program guest, String title, String text) throws Exception {
    Answer created =
        owner.call(
            "POST conversations",
            "{'title':'%s','text':'%s','participants':[{'address':'%s','role':'editor'}]}"
                .formatted(title, text, guest.address()));
    String path = "conversations/" + created.ok().at("/conversation");
    guest.await(path, 1);
    return new Pad(path, created.at("/message"));
  }

  void edit(Program author, long version, String edit) throws Exception {
    author
        .call(
            "PATCH " + path + "/messages/" + message + "?wait=60",
            "{'version':" + version + ",'edits':[" + edit + "]}")
        .ok();
  }
}
