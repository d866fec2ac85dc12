export const base64 = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));
export const bytesOf = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
