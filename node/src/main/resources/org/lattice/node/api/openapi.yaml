openapi: 3.1.0
info:
  title: Lattice HTTP API
  version: "1"
  description: |
    Read, write and follow conversations as one account. Call any node of the account's own domain,
    whichever domain hosts the conversation. A conversation's id is `host/name`.
servers:
  - url: /
security:
  - token: []

paths:
  /v1/server:
    get:
      operationId: getServer
      summary: The domain, and the URLs of its nodes
      security: []
      responses:
        "200":
          description: The server.
          content:
            application/json:
              schema:
                type: object
                required: [domain, nodes]
                properties:
                  domain: { type: string }
                  nodes: { type: array, items: { type: string, format: uri } }
                  provider:
                    type: object
                    description: Present if the domain has single sign-on.
                    required: [label, passwords]
                    properties:
                      label: { type: string }
                      passwords: { type: boolean, description: Whether they work too. }

  /v1/sign-in:
    post:
      operationId: signIn
      summary: Exchange a password for a token
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, password]
              properties:
                name: { type: string }
                password: { type: string, format: password }
                secret: { $ref: "#/components/schemas/Secret" }
      responses:
        "200": { $ref: "#/components/responses/SignedIn" }
        default: { $ref: "#/components/responses/Error" }

  /v1/sign-on/start:
    post:
      operationId: startSignOn
      summary: Begin a sign-in through the domain's OpenID Connect provider
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [origin]
              properties:
                origin: { type: string, description: "The web app's, to which the browser returns." }
                afresh: { type: boolean, description: Have the provider ask again who is there. }
      responses:
        "200":
          description: Send the browser to `url`, and keep `flow` secret.
          content:
            application/json:
              schema:
                type: object
                required: [url, flow]
                properties:
                  url: { type: string, format: uri }
                  flow: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/sign-on/finish:
    post:
      operationId: finishSignOn
      summary: Exchange the provider's answer for a token that expires
      description: It works once, at any node, within 30 minutes of the start. A refusal is 403.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [origin, flow, query]
              properties:
                origin: { type: string }
                flow: { type: string }
                query: { type: string, description: "What follows the ? when the browser returns." }
      responses:
        "200": { $ref: "#/components/responses/SignedIn" }
        default: { $ref: "#/components/responses/Error" }

  /v1/sign-out:
    post:
      operationId: signOut
      summary: Revoke the token that makes the call
      responses:
        "204": { description: Revoked. }
        default: { $ref: "#/components/responses/Error" }

  /v1/password:
    post:
      operationId: changePassword
      summary: Change your password
      description: >-
        Ends every sign-in and token but the one that makes the call. A wrong `current` answers 403,
        and counts against the same limits as one at sign-in. A repeat of the last change, with the
        same token and both passwords, succeeds.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [current, replacement]
              properties:
                current: { type: string, format: password }
                replacement: { type: string, format: password, minLength: 8 }
      responses:
        "204": { description: Changed. }
        default: { $ref: "#/components/responses/Error" }

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List your tokens, oldest first
      responses:
        "200":
          description: The tokens, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      required: [id, label, createdMs, current]
                      properties:
                        id: { type: string }
                        label: { type: string }
                        createdMs: { $ref: "#/components/schemas/Time" }
                        expiresMs: { $ref: "#/components/schemas/Time" }
                        access: { $ref: "#/components/schemas/TokenAccess" }
                        conversation: { $ref: "#/components/schemas/ConversationId" }
                        current: { type: boolean, description: Whether it made this call. }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: issueToken
      summary: Issue a token
      description: |
        It can do all that the account can, unless `access`, `conversation` or `expiresMs` limits it. A
        limited token gets 403 for anything else, and for tokens, passwords and pushes. A repeat issues
        another, unless it has the same `secret`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [label]
              properties:
                label: { type: string, minLength: 1, maxLength: 200 }
                access: { $ref: "#/components/schemas/TokenAccess" }
                conversation: { $ref: "#/components/schemas/ConversationId" }
                expiresMs: { $ref: "#/components/schemas/Time" }
                secret: { $ref: "#/components/schemas/Secret" }
      responses:
        "201":
          description: The token, which cannot be read again.
          content:
            application/json:
              schema:
                type: object
                required: [id, label, token]
                properties:
                  id: { type: string }
                  label: { type: string }
                  token: { type: string }
                  hook: { type: string, description: "For a hook, the path of its address." }
        default: { $ref: "#/components/responses/Error" }

  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revoke a token, and end its sockets and event streams
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "204": { description: Revoked. }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations:
    get:
      operationId: listConversations
      summary: List or search your conversations, most recently changed first
      parameters:
        - name: q
          in: query
          description: Words that must each occur in the title, an address or a message, whatever their case and accents. Words in quotation marks must stand together.
          schema: { type: string, maxLength: 200 }
        - name: parent
          in: query
          description: Only private replies to this conversation.
          schema: { $ref: "#/components/schemas/ConversationId" }
        - name: unread
          in: query
          description: Only those with a mention or marked as unread and, unless muted, those with unread messages and new invitations.
          schema: { type: boolean, default: false }
        - name: mentioned
          in: query
          description: Only those with an unread mention.
          schema: { type: boolean, default: false }
        - name: archived
          in: query
          description: Only archived ones, or only the others. If it is left out, archived ones are listed only with `q`, `parent` or `open`.
          schema: { type: boolean }
        - name: open
          in: query
          description: The conversations that are open to your domain, joined or not, in place of your inbox.
          schema: { type: boolean }
        - name: after
          in: query
          description: The `next` of the page before.
          schema: { type: string }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200, default: 50 } }
      responses:
        "200":
          description: A page. It may be short or empty; only one without `next` is the last.
          content:
            application/json:
              schema:
                type: object
                required: [conversations, partial]
                properties:
                  partial:
                    type: boolean
                    description: Whether a search left out older conversations that this node has yet to index, or the page met one that is too large for its memory. Ask again later, or ask another node.
                  conversations: { type: array, items: { $ref: "#/components/schemas/InboxEntry" } }
                  next: { type: string }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createConversation
      summary: Create a conversation on your own domain, as its owner
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: With `text`, `spans` or `markdown`, the conversation starts with one message.
              properties:
                name:
                  type: string
                  pattern: "^[A-Za-z0-9_-][A-Za-z0-9._-]{0,127}$"
                  description: Derived from the Idempotency-Key if left out.
                title: { type: string }
                attributes: { $ref: "#/components/schemas/Attributes" }
                participants: { type: array, items: { $ref: "#/components/schemas/Participant" } }
                shareHistory:
                  type: boolean
                  default: false
                  description: Whether people may read what was deleted before they were added.
                text: { type: string }
                spans: { $ref: "#/components/schemas/Spans" }
                markdown: { $ref: "#/components/schemas/Markdown" }
      responses:
        "201": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getConversation
      summary: Read a conversation, now or at any version
      parameters:
        - $ref: "#/components/parameters/Version"
      responses:
        "200":
          description: The conversation.
          content:
            application/json:
              schema:
                type: object
                required: [id, version, hash, level, attributes, participants, messages, copy]
                properties:
                  level: { type: integer, description: The conversation's rule level. }
                  copy: { $ref: "#/components/schemas/CopyStatus" }
                  id: { $ref: "#/components/schemas/ConversationId" }
                  version: { $ref: "#/components/schemas/Version" }
                  hash: { $ref: "#/components/schemas/Hash" }
                  attributes: { $ref: "#/components/schemas/Attributes" }
                  participants: { type: array, items: { $ref: "#/components/schemas/Listed" } }
                  messages:
                    type: array
                    description: In the order that the host added them.
                    items: { $ref: "#/components/schemas/Message" }
            application/x-protobuf:
              schema:
                description: A lattice.document.Content. The header Lattice-Version gives its version.
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: setAttributes
      summary: Set the title or other attributes, such as `summary`
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                title: { type: string }
                attributes: { $ref: "#/components/schemas/Attributes" }
                shareHistory:
                  type: boolean
                  description: For owners. Whether people may read what was deleted before they were added.
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/messages:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: postMessage
      summary: Post a message or a reply
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [{ required: [text] }, { required: [spans] }, { required: [markdown] }]
              properties:
                parent: { $ref: "#/components/schemas/MessageId" }
                text: { type: string }
                spans: { $ref: "#/components/schemas/Spans" }
                markdown: { $ref: "#/components/schemas/Markdown" }
      responses:
        "201": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/hooks/{token}:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
      - { name: token, in: path, required: true, schema: { type: string } }
    post:
      operationId: postToHook
      summary: Post a message, as to one of Slack's incoming webhooks
      description: The token must be a hook for this conversation. Unknown fields are passed over.
      security: []
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                text: { type: string }
                mrkdwn: { type: boolean, default: true }
                blocks: { type: array, items: { type: object } }
                attachments: { type: array, items: { type: object } }
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [payload]
              properties:
                payload: { type: string, description: The same JSON. }
      responses:
        "200":
          description: Saved or held.
          content:
            text/plain:
              schema: { type: string, const: ok }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/messages/{id}:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/MessageId" } }
    get:
      operationId: getMessage
      summary: Read one message, now or at any version
      parameters:
        - $ref: "#/components/parameters/Version"
      responses:
        "200":
          description: The message, and the version to base an edit on.
          content:
            application/json:
              schema:
                type: object
                required: [version, message, copy]
                properties:
                  copy: { $ref: "#/components/schemas/CopyStatus" }
                  version: { $ref: "#/components/schemas/Version" }
                  message: { $ref: "#/components/schemas/Message" }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: editMessage
      summary: Edit a message as it was at a version
      description: |
        The edit is merged with whatever was typed since. `text`, `spans` or `markdown` replaces all that the
        message held at that version.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              oneOf: [{ required: [edits] }, { required: [text] }, { required: [spans] }, { required: [markdown] }]
              properties:
                version: { $ref: "#/components/schemas/Version" }
                edits:
                  type: array
                  description: Ascending and not overlapping. All count the text before any of them.
                  items: { $ref: "#/components/schemas/Edit" }
                text: { type: string }
                spans: { $ref: "#/components/schemas/Spans" }
                markdown: { $ref: "#/components/schemas/Markdown" }
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteMessage
      summary: Delete a message
      description: Replies, and text typed after the version, stay. So does the history.
      parameters:
        - { name: version, in: query, required: true, schema: { $ref: "#/components/schemas/Version" } }
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/participants:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: listParticipants
      summary: List the participants, and say which have nobody behind them
      responses:
        "200":
          description: The participants, by address.
          content:
            application/json:
              schema:
                type: object
                required: [version, orphaned, participants, history, copy]
                properties:
                  copy: { $ref: "#/components/schemas/CopyStatus" }
                  version: { $ref: "#/components/schemas/Version" }
                  orphaned:
                    type: boolean
                    description: No owner is present, so an editor may make themselves one.
                  history:
                    type: object
                    required: [from, shared]
                    properties:
                      from:
                        type: integer
                        description: The first version that you may read. An earlier one answers 403 `history_hidden`.
                      shared:
                        type: boolean
                        description: Whether people may read what was deleted before they were added.
                  participants: { type: array, items: { $ref: "#/components/schemas/Listed" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/participants/{address}:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
      - { name: address, in: path, required: true, schema: { $ref: "#/components/schemas/Address" } }
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Wait"
    put:
      operationId: setParticipant
      summary: Add a participant, who can then read the whole history, or change their role
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: { $ref: "#/components/schemas/Role" }
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeParticipant
      summary: Remove a participant, or leave
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "202": { $ref: "#/components/responses/Held" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/changes:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: listChanges
      summary: Read the history
      parameters:
        - name: after
          in: query
          description: If left out, the first version that you may read.
          schema: { type: integer, minimum: 0 }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
      responses:
        "200":
          description: The next versions. A page may be short.
          content:
            application/json:
              schema:
                type: object
                required: [changes, version, more, copy]
                properties:
                  copy: { $ref: "#/components/schemas/CopyStatus" }
                  changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
                  version: { type: integer, description: The `after` of the next page. }
                  more: { type: boolean }
            application/x-protobuf:
              schema: { description: A lattice.client.Update. The header Lattice-More gives `more`. }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/events:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: followConversation
      summary: Follow a conversation, without gap or repeat
      parameters:
        - name: after
          in: query
          description: Start after this version, rather than after the newest.
          schema: { $ref: "#/components/schemas/Version" }
        - name: Last-Event-ID
          in: header
          description: |
            The id of the last event, for reconnecting to any node. It wins over `after`. If a
            restore may have lost that event, the stream ends as `diverged`.
          schema: { type: string }
      responses:
        "200":
          description: |
            Server-sent events: `ready` {version}, `change` (a Change; its id is its version,
            with a suffix if it was written after a restore),
            `status` {state, reason} and `end` {cause, reason}. Something is sent at least every 3.6 s.
          content:
            text/event-stream:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/export:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: exportConversation
      summary: Export as Markdown, HTML, HTML with its files in a zip file, or signed history for `lattice verify`
      parameters:
        - name: format
          in: query
          schema: { type: string, enum: [markdown, html, zip, history], default: markdown }
        - $ref: "#/components/parameters/Version"
      responses:
        "200":
          description: The file. A history is always whole, takes no `version`, and is only for those who may read all of it.
          content:
            text/markdown: {}
            text/html: {}
            application/zip: {}
            application/x-protobuf: {}
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/successor:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: continueConversation
      summary: Create a conversation on your own domain with this one's present text and files, and none of its history
      description: It takes several writes. After a 503, a repeat with the same key finishes the copy.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                name: { type: string, description: As in a creation. }
                title: { type: string }
                participants:
                  type: array
                  description: In place of those who are present. You are an owner in any case.
                  items: { $ref: "#/components/schemas/Participant" }
                inherited:
                  type: array
                  description: Those of `participants` who get no more access than they would without that list.
                  items: { type: string }
                without:
                  type: array
                  description: Everyone who is present comes along but these, and `participants` besides.
                  items: { type: string }
      responses:
        "201": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/files:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: addFile
      summary: Upload a file, for a message to name
      description: A repeat stores nothing more. A file of over 100 MiB is `too_large`, and one for which there is no room is `over_quota`.
      parameters:
        - name: name
          in: query
          required: true
          schema: { type: string, minLength: 1, maxLength: 255 }
      requestBody:
        description: The file's bytes, and not a form.
        content:
          application/octet-stream: {}
      responses:
        "201":
          description: Two disks hold it.
          content:
            application/json:
              schema:
                type: object
                required: [digest, size, span]
                properties:
                  digest: { $ref: "#/components/schemas/Hash" }
                  size: { type: integer }
                  span:
                    type: object
                    description: Put this among a message's `spans`.
                    required: [text, attributes]
                    properties:
                      text: { type: string }
                      attributes: { $ref: "#/components/schemas/Attributes" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/files/{digest}:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
      - { name: digest, in: path, required: true, schema: { $ref: "#/components/schemas/Hash" } }
    get:
      operationId: getFile
      summary: Download a file
      parameters:
        - name: wait
          in: query
          description: Seconds to wait for bytes that have yet to come from another domain. The answer is then 503.
          schema: { type: integer, minimum: 0, maximum: 60, default: 20 }
      responses:
        "200":
          description: The bytes, whatever the file's type.
          content:
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/read:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: markRead
      summary: Mark a conversation as read up to a version
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: { $ref: "#/components/schemas/Version" }
      responses:
        "204": { description: "Marked, unless a later version was already." }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/entry:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: readEntry
      summary: Read one conversation's entry in your inbox, archived or not
      responses:
        "200":
          description: As the list has it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/InboxEntry" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/erasure:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: readErasure
      summary: As an owner, see which domains would erase a conversation, or have erased it
      responses:
        "200":
          description: As its host has it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Erasure" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: erase
      summary: As an owner, erase a conversation at every member, for good
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [confirm]
              properties:
                confirm: { $ref: "#/components/schemas/ConversationId" }
                successor:
                  type: string
                  description: Erase only if this successor has all of its present text and files.
      responses:
        "200":
          description: Its host has erased it, now or before.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Erasure" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/erasure/messages:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: readMessageErasure
      summary: See which domains would erase some messages, or have erased them
      parameters:
        - { name: messages, in: query, schema: { type: string }, description: "Ids, with commas between them." }
        - { name: author, in: query, schema: { $ref: "#/components/schemas/Address" } }
        - { name: deleted, in: query, schema: { type: integer, enum: [0, 1] } }
        - { name: version, in: query, schema: { $ref: "#/components/schemas/Version" }, description: Count them as they were then. }
      responses:
        "200":
          description: As their host has it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MessageErasure" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: eraseMessages
      summary: Erase messages, with their earlier wordings and their files, at every member, for good
      parameters:
        - $ref: "#/components/parameters/Key"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [confirm]
              description: Give `messages`, or one or both of `author` and `deleted`.
              properties:
                confirm: { $ref: "#/components/schemas/ConversationId" }
                messages:
                  type: array
                  minItems: 1
                  maxItems: 2000
                  items: { $ref: "#/components/schemas/MessageId" }
                author: { $ref: "#/components/schemas/Address" }
                deleted: { type: boolean }
                version:
                  type: integer
                  minimum: 1
                  description: An earlier answer's `asOf`. Messages that have been begun or typed into since then are left.
      responses:
        "200":
          description: Their host has erased them, now or before.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MessageErasure" }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/attention:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: readAttention
      summary: Read your unread mention in a conversation, and what you have chosen for it
      responses:
        "200":
          description: As in your inbox.
          content:
            application/json:
              schema:
                type: object
                required: [id, title, readVersion, muted, archived, markedUnread]
                properties:
                  id: { $ref: "#/components/schemas/ConversationId" }
                  title: { type: string }
                  readVersion: { $ref: "#/components/schemas/Version" }
                  mention: { $ref: "#/components/schemas/Mention" }
                  muted: { type: boolean }
                  archived: { type: boolean }
                  markedUnread: { type: boolean }
                  joined: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: chooseAttention
      summary: Mute a conversation, archive it or mark it as unread, for your account
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: What is left out stays as it is. But archiving ends a mark as unread, and such a mark ends archiving.
              properties:
                muted: { type: boolean }
                archived: { type: boolean }
                markedUnread: { type: boolean }
                version: { type: integer, description: The last version that archiving covers. The newest if left out. }
      responses:
        "204": { description: Chosen. }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/joined:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: joinConversation
      summary: Put a conversation that is open to your domain into your inbox
      responses:
        "204": { description: Joined. Nobody else is told. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unjoinConversation
      summary: Take an open conversation out of your inbox
      responses:
        "204": { description: You can still find it and read it. }
        default: { $ref: "#/components/responses/Error" }

  /v1/conversations/{host}/{name}/names:
    parameters:
      - $ref: "#/components/parameters/Host"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getNames
      summary: What the people in a conversation are called
      description: >-
        Other domains' names are the host's word, and may be late or missing. Never show a name
        without its address or domain. The call waits up to 3 s for other domains.
      responses:
        "200":
          description: Display names, by address.
          content:
            application/json:
              schema:
                type: object
                required: [names, complete]
                properties:
                  names: { type: object, additionalProperties: { type: string } }
                  complete:
                    type: boolean
                    description: Whether every other domain has answered for its participants.
        default: { $ref: "#/components/responses/Error" }

  /v1/people:
    get:
      operationId: findPeople
      summary: Complete a name or an address
      description: >-
        Finds people in your 100 latest conversations, and then your domain's accounts and groups.
        Each word of `q` must begin a word of the name or address, in any case and with any accents.
      parameters:
        - { name: q, in: query, schema: { type: string, maxLength: 400 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 50, default: 10 } }
      responses:
        "200":
          description: At most `limit` people, and as many groups.
          content:
            application/json:
              schema:
                type: object
                required: [people, groups, partial]
                properties:
                  people: { type: array, items: { $ref: "#/components/schemas/Named" } }
                  groups:
                    type: array
                    items:
                      type: object
                      required: [id, name]
                      properties:
                        id: { type: string }
                        name: { type: string }
                  partial:
                    type: boolean
                    description: Your conversations are still being read, so ask again in a moment.
        default: { $ref: "#/components/responses/Error" }

  /v1/groups:
    get:
      operationId: listGroups
      summary: The groups of your domain that you may add to a conversation, each as one participant
      responses:
        "200":
          description: By address.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups:
                    type: array
                    items:
                      type: object
                      required: [address]
                      properties:
                        address: { type: string }
                        name: { type: string, description: Its name in your domain's directory. }
        default: { $ref: "#/components/responses/Error" }

  /v1/groups/{id}:
    get:
      operationId: getGroup
      summary: The present members of one of your domain's groups
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: Those whose accounts are enabled.
          content:
            application/json:
              schema:
                type: object
                required: [id, name, members, more]
                properties:
                  id: { type: string }
                  name: { type: string }
                  members: { type: array, items: { $ref: "#/components/schemas/Named" } }
                  more: { type: boolean, description: It has over 1000. Only so many are given. }
        default: { $ref: "#/components/responses/Error" }

  /v1/blocks:
    get:
      operationId: listBlocks
      summary: The addresses and domains whose invitations you decline
      responses:
        "200":
          description: At most 1000, in order.
          content:
            application/json:
              schema:
                type: object
                required: [blocked]
                properties:
                  blocked: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/blocks/{id}:
    parameters:
      - { name: id, in: path, required: true, description: An address or a domain., schema: { type: string } }
    put:
      operationId: block
      summary: Leave, unseen, every conversation to which they add you from now on
      responses:
        "204": { description: Blocked. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unblock
      summary: Take their invitations again
      responses:
        "204": { description: Not blocked. }
        default: { $ref: "#/components/responses/Error" }

  /v1/profile:
    get:
      operationId: getProfile
      summary: Your address and display name
      responses:
        "200":
          description: Your profile.
          content:
            application/json:
              schema:
                type: object
                required: [address, managed, hasPassword]
                properties:
                  hasPassword: { type: boolean }
                  address: { $ref: "#/components/schemas/Address" }
                  name: { type: string }
                  managed: { type: boolean, description: Your organisation sets the name. }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: setName
      summary: Change your display name
      description: An empty one takes it away. A managed one answers 403.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string, maxLength: 100 }
      responses:
        "204": { description: Changed. }
        default: { $ref: "#/components/responses/Error" }

  /v1/addresses/{address}:
    get:
      operationId: lookUpAddress
      summary: Check an address before inviting it
      parameters:
        - { name: address, in: path, required: true, schema: { $ref: "#/components/schemas/Address" } }
      responses:
        "200":
          description: The address in the one spelling that conversations use.
          content:
            application/json:
              schema:
                type: object
                required: [address, status]
                properties:
                  address: { $ref: "#/components/schemas/Address" }
                  status: { type: string, enum: [known, unknown, disabled, elsewhere, undelivered] }
        default: { $ref: "#/components/responses/Error" }

  /v1/push:
    get:
      operationId: readPushKey
      summary: Get the key with which a browser subscribes to Web Push
      responses:
        "200":
          description: There is no `key` if the operator allows no push service.
          content:
            application/json:
              schema:
                type: object
                properties:
                  key: { type: string, description: "The `applicationServerKey`, in base64url." }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: subscribe
      summary: Have your mentions pushed to one endpoint, for as long as this token lasts
      description: A push holds JSON with `address`, `conversation`, `title` and a `mention` as in the inbox. It may come twice.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [endpoint, keys]
              properties:
                endpoint: { type: string, maxLength: 2048, description: At a push service that the operator allows. }
                keys:
                  type: object
                  required: [p256dh, auth]
                  properties:
                    p256dh: { type: string, description: 65 bytes in base64url. }
                    auth: { type: string, description: 16 bytes in base64url. }
      responses:
        "204": { description: It replaces this token's earlier subscription. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unsubscribe
      summary: End this token's subscription
      responses:
        "204": { description: There is none now. }
        default: { $ref: "#/components/responses/Error" }

  /v1/unread:
    get:
      operationId: countUnread
      summary: Count what is unread in your whole inbox
      responses:
        "200":
          description: A new invitation counts as a conversation. With `more`, the counting stopped early.
          content:
            application/json:
              schema:
                type: object
                required: [conversations, messages, more]
                properties:
                  conversations: { type: integer }
                  messages: { type: integer }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/events:
    get:
      operationId: followInbox
      summary: Hear which of your conversations change, new ones included
      responses:
        "200":
          description: |
            Server-sent events: `ready`, `changed` {conversation} at most once a second for each,
            and `end` {cause}. This stream does not resume: after `ready`, list the conversations.
          content:
            text/event-stream:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/held:
    get:
      operationId: listHeld
      summary: Edits of yours, from any device or program, that your server holds until their host answers
      parameters:
        - name: after
          in: query
          description: The `next` of the page before.
          schema: { type: string }
      responses:
        "200":
          description: One item for each editor or write, or for each part of a very long one. Only a page without `next` is the last.
          content:
            application/json:
              schema:
                type: object
                required: [held]
                properties:
                  next: { type: string }
                  held:
                    type: array
                    items:
                      type: object
                      required: [id, conversation, writer, first, last, text]
                      properties:
                        id: { type: string, description: Its id under `/v1/refused` if the host refuses it. }
                        conversation: { $ref: "#/components/schemas/ConversationId" }
                        writer: { type: integer, description: The editor's session or the write. }
                        first: { type: integer, description: The number of the writer's first delta in this item. It grows as the host saves them. }
                        last: { type: integer, description: The number of its last. }
                        text: { type: string, description: What was typed. It is empty if the edits only change people or what was there before. }
        default: { $ref: "#/components/responses/Error" }

  /v1/refused:
    get:
      operationId: listRefused
      summary: Text of yours that a host refused
      responses:
        "200":
          description: One item for each editor or write, or for the first part of a very long one. With `more`, discard some to see the rest.
          content:
            application/json:
              schema:
                type: object
                required: [refused, more]
                properties:
                  more: { type: boolean }
                  refused:
                    type: array
                    items:
                      type: object
                      required: [id, conversation, reason, text, timeMs]
                      properties:
                        id: { type: string }
                        conversation: { $ref: "#/components/schemas/ConversationId" }
                        reason: { type: string }
                        text: { type: string }
                        timeMs: { $ref: "#/components/schemas/Time" }
        default: { $ref: "#/components/responses/Error" }

  /v1/refused/{id}:
    delete:
      operationId: discardRefused
      summary: Discard refused text
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "204": { description: Gone. }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    Host: { name: host, in: path, required: true, schema: { type: string } }
    Name: { name: name, in: path, required: true, schema: { type: string } }
    Version:
      name: version
      in: query
      description: The newest, if left out.
      schema: { $ref: "#/components/schemas/Version" }
    Key:
      name: Idempotency-Key
      in: header
      description: |
        Makes the write safe to repeat, through any node and at any later time. It names one write
        by one account to one conversation.
      schema: { type: string, minLength: 1, maxLength: 255 }
    Wait:
      name: wait
      in: query
      description: Seconds to wait for another domain's host before answering `held`.
      schema: { type: integer, minimum: 0, maximum: 60, default: 5 }

  responses:
    SignedIn:
      description: Signed in.
      content:
        application/json:
          schema:
            type: object
            required: [token, address]
            properties:
              token: { type: string }
              address: { $ref: "#/components/schemas/Address" }
    Saved:
      description: In the history, at this version for ever.
      content:
        application/json:
          schema:
            type: object
            required: [state, conversation, version, hash]
            properties:
              state: { type: string, enum: [saved] }
              conversation: { $ref: "#/components/schemas/ConversationId" }
              message: { $ref: "#/components/schemas/MessageId" }
              version: { $ref: "#/components/schemas/Version" }
              hash: { $ref: "#/components/schemas/Hash" }
    Held:
      description: Your server has it and will deliver it. The host may still refuse it.
      content:
        application/json:
          schema:
            type: object
            required: [state, conversation]
            properties:
              state: { type: string, enum: [held] }
              conversation: { $ref: "#/components/schemas/ConversationId" }
              message: { $ref: "#/components/schemas/MessageId" }
    Error:
      description: After a 4xx nothing has changed. After a 503 a write may yet be applied.
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: { type: string, description: A code for programs. }
              message: { type: string }
              state:
                type: string
                enum: [refused]
                description: The host refused the write. That is final for its Idempotency-Key.

  schemas:
    Erasure:
      type: object
      required: [conversation, erased, domains]
      properties:
        conversation: { $ref: "#/components/schemas/ConversationId" }
        erased: { type: boolean }
        by: { type: string, description: "An owner's address, `operator` or `retention`." }
        timeMs: { type: integer, format: int64 }
        domains:
          type: object
          additionalProperties:
            type: string
            enum: [ready, may_keep, pending, kept, erasing, erased, unsupported]
        moreDomains: { type: integer, description: "How many there are beyond the 1,000 that are named." }
    MessageErasure:
      type: object
      required: [conversation, erased, erasable, forOwners, domains]
      properties:
        conversation: { $ref: "#/components/schemas/ConversationId" }
        erased: { type: integer, description: How many of the chosen messages are erased. }
        erasable: { type: integer, description: How many more you can erase. }
        forOwners: { type: integer, description: How many only an owner can. }
        changed: { type: integer, description: How many are left because they have gained text since `asOf`. }
        asOf: { type: integer, description: The version at which they were chosen. A host on 0.6.0 gives none. }
        version: { $ref: "#/components/schemas/Version" }
        domains: { $ref: "#/components/schemas/Erasure/properties/domains" }
        moreDomains: { $ref: "#/components/schemas/Erasure/properties/moreDomains" }
    Named:
      type: object
      required: [address]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        name: { type: string }
    Address: { type: string, examples: [alice@a.example] }
    ConversationId: { type: string, examples: [a.example/outage] }
    MessageId: { type: integer, format: int64, minimum: 1, maximum: 9007199254740991 }
    Version: { type: integer, minimum: 0 }
    Time: { type: integer, format: int64, description: Milliseconds since 1970. }
    Hash: { type: string, description: "The history hash, in hexadecimal." }
    Role: { type: string, enum: [owner, editor, contributor, reader] }
    Attributes:
      type: object
      description: When setting, an empty value removes its key. Owners can also set a conversation's `!lock.ID`, `!invite`, `!everyone`, `!title` and `!summary` to `1`, and `!retention` to a number of days.
      additionalProperties: { type: string }
    Listed:
      type: object
      required: [address, role]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        role: { $ref: "#/components/schemas/Role" }
        status:
          type: string
          enum: [unknown, disabled, undelivered, outdated, unreachable]
          description: Absent while nothing speaks against the address.
    Participant:
      type: object
      required: [address, role]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        role: { $ref: "#/components/schemas/Role" }
    Spans:
      type: array
      description: Rich text. A line feed starts a line, and carries that line's attributes.
      items:
        type: object
        required: [text]
        properties:
          text: { type: string }
          attributes: { $ref: "#/components/schemas/Attributes" }
    Markdown:
      type: string
      description: CommonMark, with strikethrough and check lists. A link to `mention:ADDRESS` is a mention.
    TokenAccess:
      type: string
      enum: [read, hook]
      description: Left out, it reads and writes. A hook only posts, to its `conversation`.
    Secret:
      type: string
      description: The part of the token after the name. Draw it at random, and keep it for a retry.
      pattern: "^[A-Za-z0-9_-]{32,128}$"
    Message:
      type: object
      description: Has `spans` only if some of its text has attributes.
      required: [id, author, timeMs, editors, changedMs, deleted, text]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        parent: { $ref: "#/components/schemas/MessageId" }
        author: { $ref: "#/components/schemas/Address" }
        timeMs: { $ref: "#/components/schemas/Time" }
        editors:
          type: array
          description: Everyone but the author who has changed it, in the order of their first changes.
          items: { $ref: "#/components/schemas/Address" }
        changedMs: { $ref: "#/components/schemas/Time" }
        deleted: { type: boolean }
        text: { type: string }
        spans: { $ref: "#/components/schemas/Spans" }
    Edit:
      type: object
      description: Has `insert`, `delete` or both, or else `format`. Counts are of code points.
      required: [position]
      properties:
        position: { type: integer, minimum: 0 }
        insert: { type: string }
        delete: { type: integer, minimum: 0 }
        format: { type: integer, minimum: 1 }
        attributes: { $ref: "#/components/schemas/Attributes" }
    CopyStatus:
      type: object
      description: This server's copy of the conversation. The header Lattice-Status repeats `state`.
      required: [state]
      properties:
        state: { type: string, enum: [live, catching_up, host_unreachable, stopped] }
        reason: { type: string, description: Why it is stopped. }
        target: { type: integer, description: The version that the host is known to have. }
        hostsWordThrough:
          type: integer
          description: An erasure has left versions up to this one with no signature but the host's.
        vouched:
          type: array
          description: The domains for whose roots this server takes the host's word.
          items:
            type: object
            required: [domain, by]
            properties:
              domain: { type: string }
              by: { type: string }
    Mention:
      type: object
      description: The last mention of you after `readVersion` that is still in the text.
      required: [by, message, version, timeMs, everyone, snippet]
      properties:
        by: { $ref: "#/components/schemas/Address" }
        message: { $ref: "#/components/schemas/MessageId" }
        version: { $ref: "#/components/schemas/Version" }
        timeMs: { $ref: "#/components/schemas/Time" }
        everyone: { type: boolean }
        snippet: { type: string }
    InboxEntry:
      type: object
      required: [id, title, snippet, version, readVersion, unread, invited, newGuest, addedAgain, mentioned, muted, archived, markedUnread, updatedMs, recency, participants, participantCount, copy]
      properties:
        copy: { $ref: "#/components/schemas/CopyStatus" }
        id: { $ref: "#/components/schemas/ConversationId" }
        title: { type: string }
        snippet: { type: string, description: "The match, or the message typed in last." }
        version: { $ref: "#/components/schemas/Version" }
        readVersion: { $ref: "#/components/schemas/Version" }
        unread: { type: integer, description: Messages with text that others typed since then. }
        invited: { type: boolean, description: You have neither read it nor written in it. }
        newGuest: { type: boolean, description: You have not read it and have done nothing in it but leave. }
        addedAgain: { type: boolean, description: You have been brought back since you last read it. }
        mentioned: { type: boolean, description: Whether it has `mention`. }
        mention: { $ref: "#/components/schemas/Mention" }
        muted: { type: boolean, description: Only a mention by name makes it unread. }
        archived: { type: boolean, description: "Until the next mention or, unless it is muted, until others type." }
        markedUnread: { type: boolean, description: Until it is next marked as read. }
        joined: { type: boolean, description: You have joined it as an open conversation. }
        match: { $ref: "#/components/schemas/MessageId" }
        recency: { type: integer, format: int64, description: The inbox has the highest first. It is no time. }
        updatedMs: { $ref: "#/components/schemas/Time" }
        participants:
          type: array
          maxItems: 50
          items: { $ref: "#/components/schemas/Listed" }
        participantCount: { type: integer }
        parent: { type: string, description: "Of a private reply: `conversation#message`." }
    Change:
      type: object
      required: [version, author, timeMs, ops]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        author: { $ref: "#/components/schemas/Address" }
        timeMs: { $ref: "#/components/schemas/Time" }
        ops:
          type: array
          items:
            type: object
            required: [type]
            properties:
              type:
                type: string
                enum: [edit, add_message, delete_message, set_participant, remove_participant, set_attribute, set_standing]
              message: { $ref: "#/components/schemas/MessageId" }
              parent: { $ref: "#/components/schemas/MessageId" }
              address: { $ref: "#/components/schemas/Address" }
              role: { $ref: "#/components/schemas/Role" }
              status: { type: string, enum: [present, unknown, disabled, undelivered, outdated] }
              key: { type: string }
              value: { type: string }
              steps:
                type: array
                description: Unlike an Edit's, these counts include deleted items.
                items:
                  type: object
                  required: [keep]
                  properties:
                    keep: { type: integer }
                    insert: { type: string }
                    delete: { type: integer }
                    format: { type: integer }
                    attributes: { $ref: "#/components/schemas/Attributes" }
