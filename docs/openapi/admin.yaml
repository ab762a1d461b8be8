openapi: 3.1.0
info:
  title: Kiln admin API
  version: "1"
  description: >-
    Served by `kiln console`. In a call, a field that ends in `_ms` is an offset into its logged
    audio. A request body is limited to 16 KiB (413), and 32 requests run at once (503).
    `x-role` is the lowest role that may use an operation. Except for an administrator, card and bank
    numbers are `[masked]` in text and silent in audio, and `records` is empty.
servers: [{ url: /api }]
security: [{ token: [] }]
paths:
  /session:
    get:
      operationId: getSession
      x-role: viewer
      summary: The operator who sends the request
      responses:
        "200":
          description: The operator
          content: { application/json: { schema: { $ref: "#/components/schemas/Session" } } }
        default: { $ref: "#/components/responses/Error" }
  /overview:
    get:
      operationId: getOverview
      x-role: viewer
      summary: Load, latency and nodes, sampled every 2 s
      responses:
        "200":
          description: The latest sample and five minutes of history
          content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } }
        default: { $ref: "#/components/responses/Error" }
  /calls:
    get:
      operationId: searchCalls
      x-role: viewer
      summary: Search live and archived calls, newest first
      description: Any label that the agent sets can be matched as `label.KEY=VALUE`.
      parameters:
        - { name: id, in: query, schema: { $ref: "#/components/schemas/CallId" } }
        - { name: caller, in: query, schema: { type: string } }
        - { name: label.policy, in: query, schema: { type: string } }
        - { name: label.claim, in: query, schema: { type: string } }
        - { name: since, in: query, schema: { type: string, format: date-time } }
        - { name: until, in: query, description: Exclusive, schema: { type: string, format: date-time } }
        - { name: before, in: query, description: The previous page's `next_before`, schema: { $ref: "#/components/schemas/CallId" } }
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content: { application/json: { schema: { $ref: "#/components/schemas/CallList" } } }
        default: { $ref: "#/components/responses/Error" }
  /calls/{id}:
    get:
      operationId: getCall
      x-role: viewer
      summary: One call's transcript, attempts, events, actions and log records
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      responses:
        "200":
          description: The call
          content: { application/json: { schema: { $ref: "#/components/schemas/Call" } } }
        default: { $ref: "#/components/responses/Error" }
  /calls/{id}/recording:
    get:
      operationId: getRecording
      x-role: listener
      summary: The caller's audio on the left channel, and the agent's played words on the right
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      responses:
        "200": { description: An 8 kHz WAV file. The request is in the access log., content: { audio/wav: {} } }
        default: { $ref: "#/components/responses/Error" }
  /calls/{id}/export/{format}:
    get:
      operationId: exportCall
      x-role: listener
      summary: The call or its recording as a named file
      parameters:
        - $ref: "#/components/parameters/CallId"
        - { name: format, in: path, required: true, schema: { enum: [json, wav] } }
      responses:
        "200":
          description: The file. The request is in the access log.
          content: { application/json: { schema: { $ref: "#/components/schemas/Call" } }, audio/wav: {} }
        default: { $ref: "#/components/responses/Error" }
  /accesses:
    get:
      operationId: listAccesses
      x-role: administrator
      summary: Who read, listened to, exported or erased calls, oldest first
      parameters:
        - { name: call_id, in: query, schema: { $ref: "#/components/schemas/CallId" } }
        - { name: since, in: query, description: "Without `call_id`, the default is 7 days ago", schema: { type: string, format: date-time } }
      responses:
        "200":
          description: The entries
          content: { application/json: { schema: { $ref: "#/components/schemas/AccessList" } } }
        default: { $ref: "#/components/responses/Error" }
  /actions:
    get:
      operationId: listParkedActions
      x-role: viewer
      summary: Parked actions, oldest call first
      parameters:
        - { name: all, in: query, description: Include resolved actions, schema: { type: boolean, default: false } }
        - { name: search, in: query, description: "A call id, a label's value or the end of the caller's number", schema: { type: string } }
        - { name: after, in: query, description: The previous page's `next_after`, schema: { $ref: "#/components/schemas/CallId" } }
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: The actions
          content: { application/json: { schema: { $ref: "#/components/schemas/ActionList" } } }
        default: { $ref: "#/components/responses/Error" }
  /actions/count:
    get:
      operationId: countParkedActions
      x-role: viewer
      summary: The number of parked actions, up to about 99. It is not logged as a read
      responses:
        "200":
          description: The count
          content:
            application/json:
              schema:
                type: object
                required: [count, is_partial]
                properties:
                  count: { type: integer }
                  is_partial: { type: boolean, description: There may be more }
        default: { $ref: "#/components/responses/Error" }
  /actions/batch:
    post:
      operationId: executeBatch
      x-role: approver
      summary: Execute the oldest actions with `is_batch_eligible`
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [limit]
              properties:
                operator: { $ref: "#/components/schemas/ClaimedOperator" }
                note: { type: string, maxLength: 2000 }
                limit: { type: integer, minimum: 1, maximum: 100000 }
      responses:
        "200":
          description: The outcomes
          content:
            application/json:
              schema:
                type: object
                required: [succeeded, failures, unavailable_log_groups, is_truncated]
                properties:
                  succeeded: { type: array, description: Action ids, items: { type: string } }
                  failures: { type: array, description: Descriptions, items: { type: string } }
                  unavailable_log_groups: { type: array, description: "While there is one, no action is executed", items: { type: integer } }
                  is_truncated: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /actions/{id}/resolution:
    post:
      operationId: resolveAction
      x-role: approver
      summary: Execute, dismiss or confirm a parked action
      description: Idempotent. A decision that contradicts an earlier one gets 409.
      parameters: [{ name: id, in: path, required: true, schema: { type: string } }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [decision]
              properties:
                decision: { enum: [execute, dismiss, confirm] }
                operator: { $ref: "#/components/schemas/ClaimedOperator" }
                note: { type: string, maxLength: 2000 }
                is_verified_unapplied: { type: boolean, description: Required to dismiss a sent action and to execute once the idempotency key may have expired }
                has_reviewed_audio: { type: boolean, description: Required to execute an action with `needs_audio_review` }
                reviewed_call_ids: { type: array, items: { type: string }, description: The caller's later calls that the operator has listened to. An execution gets 409 with the ids of the others that have no new approval }
      responses:
        "200":
          description: The action. It is still `parked` if the outcome is unknown.
          content: { application/json: { schema: { $ref: "#/components/schemas/Action" } } }
        default: { $ref: "#/components/responses/Error" }
  /browser-calls:
    post:
      operationId: startBrowserCall
      x-role: administrator
      summary: Get a ticket for one call over a WebSocket
      description: >
        Open `socket_path` at the console's root within 30 s. Binary messages in both directions are 160
        16-bit little-endian samples at 8 kHz. Text messages from the console are JSON objects whose `event`
        is `opened` (with `call_id`), `cancelled` (discard queued audio), `ended`, `refused` or `lost`.
        A console holds at most 8 calls and tickets.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [caller_number]
              properties:
                caller_number: { type: string }
                dialled_number: { type: string }
      responses:
        "200":
          description: The ticket
          content:
            application/json:
              schema: { type: object, required: [socket_path], properties: { socket_path: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /erasures:
    post:
      operationId: eraseCalls
      x-role: administrator
      summary: Erase the recordings and transcripts of one call or one caller
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              maxProperties: 1
              properties:
                caller: { type: string, minLength: 1 }
                call_id: { $ref: "#/components/schemas/CallId" }
      responses:
        "200":
          description: The erasure is complete if every list but `erased_calls` is empty
          content: { application/json: { schema: { $ref: "#/components/schemas/ErasureReport" } } }
        default: { $ref: "#/components/responses/Error" }
webhooks:
  callEvent:
    post:
      summary: Sent to `console.webhook_url` at least once for each transfer attempt and each ended call
      security: []
      parameters:
        - { name: webhook-id, in: header, required: true, description: "The call's id, followed by `-ATTEMPT` in `call.transferring`", schema: { type: string } }
        - { name: webhook-timestamp, in: header, required: true, description: Unix seconds of this attempt, schema: { type: integer } }
        - { name: webhook-signature, in: header, required: true, description: "`v1,` and the base64 HMAC-SHA256 of `ID.TIMESTAMP.BODY`", schema: { type: string } }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/WebhookEvent" } } }
      responses:
        2XX: { description: Accepted. Any other status is retried. }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "An operator's token, `console.token`, or `console.proxy_token` with the user header" }
  parameters:
    CallId: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/CallId" } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 50 } }
  responses:
    Error:
      description: 400 invalid request, 401 wrong token, 403 insufficient role, 404 not found, 409 conflict, 503 retry later
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    Error: { type: object, required: [error], properties: { error: { type: string } } }
    CallId: { type: string, pattern: "^[0-9a-f]{32}$" }
    ClaimedOperator: { type: string, minLength: 1, maxLength: 1984, description: Required with `console.token` and otherwise ignored }
    Session:
      type: object
      required: [name, role]
      properties: { name: { type: string }, role: { enum: [viewer, listener, approver, administrator] } }
    AccessList:
      type: object
      required: [accesses, damaged_objects]
      properties:
        damaged_objects: { $ref: "#/components/schemas/DamagedObjects" }
        accesses:
          type: array
          items:
            type: object
            required: [at, operator, kind, call_id]
            properties:
              at: { type: string, format: date-time }
              operator: { type: string }
              kind: { enum: [read, listen, export, erase] }
              call_id: { $ref: "#/components/schemas/CallId" }
    WebhookEvent:
      type: object
      required: [type, timestamp, data]
      properties:
        type: { enum: [call.transferring, call.transferred, call.ended] }
        timestamp: { type: string, format: date-time, description: The start of the attempt or the end of the call }
        transfer:
          type: object
          description: The attempt. In the event of an ended call, the one whose desk answered, or else the last one
          required: [attempt, desk, reason, policy, claim, summary]
          properties:
            attempt: { type: integer, minimum: 1 }
            desk: { type: string }
            reason: { enum: [transferred, platform_failure] }
            policy: { type: [string, "null"], description: The label `policy` }
            claim: { type: [string, "null"], description: The label `claim` }
            summary: { type: string, description: "The agent's, or else the caller's first 200 words" }
        data: { $ref: "#/components/schemas/Call", description: "Masked, with empty `attempts`, `replies` and `records`. The audio is not read, so `has_recording` is absent" }
    Stages:
      type: array
      items:
        type: object
        required: [stage, start_ms, end_ms]
        properties:
          stage: { enum: [asr, turn_detector, wait, reasoning, tts, noise, log, delivery] }
          start_ms: { type: integer }
          end_ms: { type: integer }
    UnavailableLogGroups:
      description: Groups without a reachable quorum, whose live calls may be missing
      type: array
      items: { type: integer }
    CallList:
      type: object
      required: [calls, next_before, unavailable_log_groups, damaged_objects]
      properties:
        calls: { type: array, items: { $ref: "#/components/schemas/CallListing" } }
        next_before: { type: [string, "null"] }
        unavailable_log_groups: { $ref: "#/components/schemas/UnavailableLogGroups" }
        damaged_objects: { $ref: "#/components/schemas/DamagedObjects" }
    DamagedObjects:
      description: What the result may lack because stored data is damaged or missing
      type: array
      items: { type: string }
    CallListing:
      type: object
      required: [id, started_at, duration_ms, state, caller, labels, turn_count, has_parked_action, close_reason]
      properties:
        id: { $ref: "#/components/schemas/CallId" }
        started_at: { type: string, format: date-time }
        duration_ms: { type: integer }
        state: { enum: [live, archived, erased] }
        caller: { type: string }
        labels: { type: object, additionalProperties: { type: string } }
        turn_count: { type: integer }
        has_parked_action: { type: boolean }
        close_reason: { enum: [caller_hung_up, agent_hung_up, transferred, platform_failure, lost, null] }
    Call:
      allOf: [{ $ref: "#/components/schemas/CallListing" }]
      required: [damaged_objects, transcript, attempts, replies, events, actions, records]
      properties:
        has_recording: { type: boolean }
        damaged_objects: { $ref: "#/components/schemas/DamagedObjects" }
        transcript:
          type: array
          items:
            type: object
            required: [speaker, kind, start_ms, end_ms, text, unplayed_text]
            properties:
              speaker: { enum: [caller, agent] }
              kind: { enum: [speech, backchannel, keypad, noise, reply, prompt] }
              start_ms: { type: integer }
              end_ms: { type: integer }
              text: { type: string }
              unplayed_text: { type: string, description: The rest of a reply whose playout stopped early }
        attempts:
          type: array
          items:
            type: object
            required: [epoch, turn, transcript, outcome, reply, start_ms, end_ms, stages]
            properties:
              epoch: { type: object, properties: { term: { type: integer }, attempt: { type: integer } } }
              turn: { type: [integer, "null"] }
              transcript: { type: string }
              outcome: { type: string, description: "`committed`, or the cause of the cancellation" }
              revision_cause: { enum: [transcript, wait, gap, results, heard, state, null] }
              reply: { type: [string, "null"] }
              start_ms: { type: integer }
              end_ms: { type: integer }
              stages: { $ref: "#/components/schemas/Stages" }
        replies:
          type: array
          items:
            type: object
            required: [turn, start_ms, latency_ms, answer_ms, cause, stages, wait_reason, confidence]
            properties:
              turn: { type: integer }
              start_ms: { type: integer, description: The end of the caller's last word }
              latency_ms: { type: integer, description: The time until the reply played }
              answer_ms: { type: [integer, "null"], description: The time until the reply to a tool's result played }
              cause: { type: string, description: The longest of `stages` }
              stages: { $ref: "#/components/schemas/Stages" }
              wait_reason: { enum: [score, missing_score, unfinished_number, unfinished_clause, context, gap, keypad, timer, null] }
              confidence: { type: [number, "null"], description: The turn policy's probability that the turn had ended }
        events:
          type: array
          items:
            type: object
            required: [at_ms, kind, description]
            properties:
              at_ms: { type: integer }
              kind: { enum: [takeover, new_leg, gap, late_speech, platform_failed, transfer, transfer_failed, closed] }
              description: { type: string }
        actions: { type: array, items: { $ref: "#/components/schemas/Action" } }
        records:
          description: The `Record` messages of `record.proto` except `carrier_state` and `snapshot`, with enums as numbers
          type: array
          items: { type: object }
    ActionList:
      type: object
      required: [actions, is_truncated, next_after, unavailable_log_groups, damaged_objects]
      properties:
        actions: { type: array, items: { $ref: "#/components/schemas/Action" } }
        next_after: { type: [string, "null"] }
        is_truncated: { type: boolean }
        damaged_objects: { $ref: "#/components/schemas/DamagedObjects" }
        unavailable_log_groups: { $ref: "#/components/schemas/UnavailableLogGroups" }
    Action:
      type: object
      required: [id, call_id, call_started_at, tool, arguments, idempotency_key, state, result, committed_ms, released_ms, finished_ms, evidence, park_reason, audit, caller, labels, is_sent, related_events, obstacle, needs_audio_review, is_batch_eligible, is_deferred]
      properties:
        id: { type: string, description: CALL-TURN-STEP-INDEX }
        call_id: { $ref: "#/components/schemas/CallId" }
        call_started_at: { type: string, format: date-time }
        tool: { type: string }
        arguments: { type: string, description: JSON text }
        idempotency_key: { type: string }
        state: { enum: [held, running, succeeded, rejected, withdrawn, refused, duplicate, parked, dismissed] }
        caller: { type: string }
        labels: { type: object, additionalProperties: { type: string } }
        is_sent: { type: boolean, description: A call or an operator may have sent the request }
        obstacle: { type: [string, "null"], description: Why an operator cannot execute it }
        needs_audio_review: { type: boolean, description: The evidence has a defect besides the caller's hang-up }
        is_batch_eligible: { type: boolean, description: The only defect is that the caller hung up in the hold over ten minutes ago }
        is_deferred: { type: boolean, description: The caller confirmed that the executor may send it after the call }
        related_events:
          description: What happened to the other actions with the business key of a parked action
          type: array
          items:
            type: object
            required: [call_id, call_started_at, event, has_other_terms]
            properties:
              call_id: { $ref: "#/components/schemas/CallId" }
              call_started_at: { type: string, format: date-time }
              event: { enum: [request, refusal, release, dismissal, success, rejection] }
              has_other_terms: { type: boolean }
        result: { type: [string, "null"], description: JSON text }
        committed_ms: { type: integer }
        released_ms: { type: [integer, "null"] }
        finished_ms: { type: [integer, "null"] }
        park_reason: { enum: [hold_incomplete, release_not_stored, not_reapproved, outcome_unknown, null] }
        evidence:
          description: Present for an action that needs consent
          type: [object, "null"]
          required: [verdict, defect, is_agent_judged, offers, approval, speech_in_hold, transcript]
          properties:
            verdict: { enum: [unanswered, refused, other, unclear, holding, ended, approved] }
            defect: { enum: [early_answer, other_audio, echo, untranscribed_speech, missing_audio, unheard_terms, other_voice, missing_amount, uninvited_key, null] }
            is_agent_judged: { type: boolean, description: The agent asked in its own words and set `needs_hold` }
            transcript:
              description: Everything from the first request to the end of the call
              type: array
              items:
                type: object
                required: [kind, start_ms, text, unplayed_text]
                properties:
                  kind: { enum: [agent, caller, keypad, late, noise, untranscribed, missing] }
                  start_ms: { type: integer }
                  text: { type: string }
                  unplayed_text: { type: string }
            offers:
              type: array
              items:
                type: object
                required: [played_text, unplayed_text, has_gap]
                properties:
                  played_text: { type: string }
                  unplayed_text: { type: string }
                  has_gap: { type: boolean, description: The line had a gap in which played words may have been lost }
            approval: { type: string }
            speech_in_hold: { type: array, items: { type: string } }
        audit:
          type: array
          items:
            type: object
            required: [event, at, operator, note, is_verified_unapplied, result]
            properties:
              event: { enum: [execution_requested, dismissed, succeeded, rejected, no_effect] }
              at: { type: string, format: date-time }
              operator: { type: string }
              note: { type: string }
              is_verified_unapplied: { type: boolean }
              result: { type: [string, "null"] }
    ErasureReport:
      type: object
      required: [erased_calls, is_callback_erased, live_calls, unresolved_calls, unavailable_log_groups, damaged_objects, similar_callers]
      properties:
        erased_calls: { type: array, items: { $ref: "#/components/schemas/CallId" } }
        live_calls: { type: array, items: { $ref: "#/components/schemas/CallId" } }
        unresolved_calls: { type: array, items: { $ref: "#/components/schemas/CallId" } }
        unavailable_log_groups: { $ref: "#/components/schemas/UnavailableLogGroups" }
        damaged_objects: { $ref: "#/components/schemas/DamagedObjects" }
        is_callback_erased: { type: boolean, description: The caller had a stored callback. It is kept while a call is live or unresolved }
        similar_callers: { type: array, items: { type: string }, description: Other formats of the number that still have calls }
    Overview:
      type: object
      required: [call_capacity, ready_call_capacity, call_limit, capacity, sample_age_ms, problems, job_errors, undelivered_call_count, history, nodes, pools]
      properties:
        call_capacity: { type: integer, description: The rating in the cluster file }
        ready_call_capacity: { type: integer, description: The part of the rating whose controllers are ready }
        call_limit: { type: integer, description: The most calls that the controllers would admit now }
        capacity:
          type: object
          required: [active_calls, waiting_calls, short_without_zone, resources]
          properties:
            active_calls: { type: integer }
            waiting_calls: { type: integer, description: Calls that ring or wait in a queue }
            short_without_zone: { type: array, items: { type: string }, description: The resources that would be over their limit after the loss of a zone }
            resources:
              description: The lowest limit first. A named agent's pool has no limit
              type: array
              items:
                type: object
                required: [name, limit, limit_without_zone, utilization]
                properties:
                  name: { type: string }
                  limit: { type: [integer, "null"], description: The calls that the resource admits }
                  limit_without_zone: { type: [integer, "null"], description: The same without the zone that has most of it }
                  utilization: { type: number }
        sample_age_ms: { type: [integer, "null"] }
        undelivered_call_count: { type: integer, description: Calls whose delivery to the webhook has failed }
        job_errors: { type: object, additionalProperties: { type: string } }
        problems:
          type: array
          items: { type: object, properties: { kind: { type: string }, subject: { type: string }, detail: { type: string } } }
        history:
          description: Oldest first. Rates and latencies cover the 10 s before each sample.
          type: array
          items:
            type: object
            required: [at, active_calls, latency_p50_ms, latency_p90_ms, turns_per_s, aborts_per_s, refusals_per_s, takeovers_per_s]
            properties:
              at: { type: string, format: date-time }
              active_calls: { type: number }
              latency_p50_ms: { type: [number, "null"] }
              latency_p90_ms: { type: [number, "null"] }
              turns_per_s: { type: number }
              fillers_per_s: { type: number }
              aborts_per_s: { type: number }
              refusals_per_s: { type: number }
              gateway_refusals_per_s: { type: number, description: A carrier may retry such a call on another gateway }
              refusal_count: { type: integer, description: The callers refused since the previous sample }
              failure_count: { type: integer, description: The calls that failed since the previous sample }
              shed_count: { type: integer, description: The calls shed since the previous sample }
              takeovers_per_s: { type: number }
        nodes:
          type: array
          items:
            type: object
            required: [name, role, zone, state, gauges]
            properties:
              name: { type: string }
              role: { enum: [gateway, controller, log] }
              zone: { type: integer }
              state: { enum: [ready, not_ready, draining, down] }
              gauges: { type: object, additionalProperties: { type: [number, "null"] } }
        pools:
          description: The workers of each stage in each zone
          type: array
          items:
            type: object
            required: [stage, zone, worker_count, ready_count, slot_count, busy_count]
            properties:
              stage: { enum: [asr, turn_detector, reasoning, tts, tool] }
              zone: { type: integer }
              worker_count: { type: integer }
              ready_count: { type: integer }
              slot_count: { type: integer }
              busy_count: { type: integer }
