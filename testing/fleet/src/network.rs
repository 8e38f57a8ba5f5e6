//! Edits the links file that every node of the fleet reads.

use anyhow::{Context, Result};
use meshrow_net::shaping::LinksFile;
use serde::{Deserialize, Serialize};

use crate::files::{self, Files};

/// Changes to the values of a [`LinksFile`]. What is `None` stays as it is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkSettings {
    pub delay_scale: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub link_mbit: Option<f64>,
    pub wan_mbit: Option<f64>,
}

impl LinkSettings {
    pub(crate) fn apply(&self, file: &mut LinksFile) {
        file.delay_scale = self.delay_scale.unwrap_or(file.delay_scale);
        file.jitter_ms = self.jitter_ms.unwrap_or(file.jitter_ms);
        file.loss_percent = self.loss_percent.unwrap_or(file.loss_percent);
        file.link_mbit = self.link_mbit.unwrap_or(file.link_mbit);
        file.wan_mbit = self.wan_mbit.unwrap_or(file.wan_mbit);
    }
}

pub(crate) fn read(files: &Files) -> Result<LinksFile> {
    let text = files::read_if_present(&files.links())?.unwrap_or_default();
    LinksFile::parse(&text).with_context(|| format!("{} is not valid", files.links().display()))
}

/// Starts from the file rather than from memory, so that values edited by hand stay.
pub(crate) fn edit(files: &Files, change: impl FnOnce(&mut LinksFile)) -> Result<()> {
    let mut file = read(files)?;
    change(&mut file);
    files::replace(&files.links(), &file.to_toml()?)
}
