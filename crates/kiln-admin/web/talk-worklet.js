// The audio thread of the Talk page: it frames the microphone's samples and plays the agent's.

const FRAME_SAMPLES = 160;
const FULL_SCALE = 32767;
/** 40 ms of silence before the agent's speech, which absorbs jitter. */
const JITTER_SAMPLES = 320;

class CallProcessor extends AudioWorkletProcessor {
  capturedSamples = [];
  queuedSamples = [];

  constructor() {
    super();
    // A message is a frame of the agent's audio, or null to discard the queued audio.
    this.port.onmessage = ({ data }) => {
      if (data === null) return void (this.queuedSamples = []);
      if (this.queuedSamples.length === 0) this.queuedSamples = Array(JITTER_SAMPLES).fill(0);
      this.queuedSamples.push(...new Int16Array(data));
    };
  }

  process([[input]], [[output]]) {
    const samples = this.queuedSamples.splice(0, output.length);
    for (let index = 0; index < output.length; index++) {
      output[index] = (samples[index] ?? 0) / FULL_SCALE;
      this.capturedSamples.push(Math.max(-1, Math.min(1, input?.[index] ?? 0)) * FULL_SCALE);
    }
    while (this.capturedSamples.length >= FRAME_SAMPLES) {
      this.port.postMessage(Int16Array.from(this.capturedSamples.splice(0, FRAME_SAMPLES)));
    }
    return true;
  }
}

registerProcessor("call", CallProcessor);
