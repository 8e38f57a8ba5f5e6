//! What a reply and its token promise.
